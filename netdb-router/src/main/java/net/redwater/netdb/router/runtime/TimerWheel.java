package net.redwater.netdb.router.runtime;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import net.redwater.netdb.core.collection.IntrusiveList;
import org.jspecify.annotations.Nullable;

/**
 * Orders entries by deadline, and by insertion among equal deadlines. It has no clock and no tick.
 *
 * <p>Time is divided into pages. Each millisecond of the cursor's page and the next one has a slot, so most timeouts are added and removed
 * in constant time. Later entries wait in one list per page, and move to their slots when the cursor reaches the page before.
 */
final class TimerWheel<E extends TimerWheel.Entry<E>> {
    static final long NO_DEADLINE = Long.MAX_VALUE;
    static final int PAGE_MILLIS = 1024;
    private static final int SLOT_COUNT = 2 * PAGE_MILLIS;

    private final List<@Nullable IntrusiveList<E>> slots = new ArrayList<>(Collections.nCopies(SLOT_COUNT, null));
    private final BitSet occupiedSlots = new BitSet(SLOT_COUNT);
    private final NavigableMap<Long, Page<E>> laterPages = new TreeMap<>();

    /** No deadline is earlier. */
    private long cursorMillis;

    abstract static class Entry<E extends Entry<E>> extends IntrusiveList.Node<E> {
        final long deadlineMillis;

        Entry(long deadlineMillis) {
            this.deadlineMillis = deadlineMillis;
        }
    }

    private static final class Page<E extends Entry<E>> {
        final IntrusiveList<E> entries = new IntrusiveList<>();

        /** A lower bound, since a removal does not raise it. */
        long minDeadlineMillis = NO_DEADLINE;
    }

    /** Times must not be negative. */
    TimerWheel(long nowMillis) {
        cursorMillis = nowMillis;
    }

    /** The deadline must not precede the time of an earlier {@link #pollDueEntry}. */
    void addEntry(E entry) {
        long deadlineMillis = entry.deadlineMillis;
        assert deadlineMillis >= cursorMillis : "deadlineMillis is " + deadlineMillis + ", before " + cursorMillis;
        if (deadlineMillis < getSlotsEndMillis()) {
            int slotIndex = getSlotIndex(deadlineMillis);
            getSlot(slotIndex).addLast(entry);
            occupiedSlots.set(slotIndex);
        } else {
            Page<E> page = laterPages.computeIfAbsent(deadlineMillis / PAGE_MILLIS, unused -> new Page<>());
            page.entries.addLast(entry);
            page.minDeadlineMillis = Math.min(page.minDeadlineMillis, deadlineMillis);
        }
    }

    /** Returns false if {@code entry} has been removed or polled before. */
    boolean removeEntry(E entry) {
        if (entry.deadlineMillis < getSlotsEndMillis()) {
            int slotIndex = getSlotIndex(entry.deadlineMillis);
            IntrusiveList<E> slot = getSlot(slotIndex);
            boolean removed = slot.remove(entry);
            if (slot.isEmpty()) {
                occupiedSlots.clear(slotIndex);
            }
            return removed;
        }
        Page<E> page = laterPages.get(entry.deadlineMillis / PAGE_MILLIS);
        boolean removed = page != null && page.entries.remove(entry);
        if (page != null && page.entries.isEmpty()) {
            laterPages.remove(entry.deadlineMillis / PAGE_MILLIS);
        }
        return removed;
    }

    /** Returns the earliest deadline, or {@link #NO_DEADLINE}. Beyond the slots it may be that of a removed entry. */
    long getNextDeadlineMillis() {
        int cursorIndex = getSlotIndex(cursorMillis);
        int slotIndex = occupiedSlots.nextSetBit(cursorIndex);
        slotIndex = slotIndex >= 0 ? slotIndex : occupiedSlots.nextSetBit(0);
        if (slotIndex >= 0) {
            return cursorMillis + Math.floorMod(slotIndex - cursorIndex, SLOT_COUNT);
        }
        Map.Entry<Long, Page<E>> firstPage = laterPages.firstEntry();
        return firstPage == null ? NO_DEADLINE : firstPage.getValue().minDeadlineMillis;
    }

    /** Removes and returns the first entry whose deadline is at most {@code nowMillis}, or returns null. */
    @Nullable
    E pollDueEntry(long nowMillis) {
        while (!occupiedSlots.get(getSlotIndex(cursorMillis))) {
            if (cursorMillis >= nowMillis) {
                return null;
            }
            advanceCursor(Math.min(nowMillis, getNextDeadlineMillis()));
        }
        int slotIndex = getSlotIndex(cursorMillis);
        IntrusiveList<E> slot = getSlot(slotIndex);
        if (slot.size() == 1) {
            occupiedSlots.clear(slotIndex);
        }
        return slot.pollFirst();
    }

    private void advanceCursor(long timeMillis) {
        boolean isNewPage = timeMillis / PAGE_MILLIS != cursorMillis / PAGE_MILLIS;
        cursorMillis = timeMillis;
        while (isNewPage && !laterPages.isEmpty() && laterPages.firstKey() * PAGE_MILLIS < getSlotsEndMillis()) {
            IntrusiveList<E> entries =
                    Objects.requireNonNull(laterPages.pollFirstEntry()).getValue().entries;
            for (E entry = entries.pollFirst(); entry != null; entry = entries.pollFirst()) {
                addEntry(entry);
            }
        }
    }

    private long getSlotsEndMillis() {
        return cursorMillis / PAGE_MILLIS * PAGE_MILLIS + SLOT_COUNT;
    }

    private IntrusiveList<E> getSlot(int slotIndex) {
        IntrusiveList<E> slot = slots.get(slotIndex);
        if (slot == null) {
            slot = new IntrusiveList<>();
            slots.set(slotIndex, slot);
        }
        return slot;
    }

    private static int getSlotIndex(long timeMillis) {
        return (int) timeMillis & (SLOT_COUNT - 1);
    }
}
