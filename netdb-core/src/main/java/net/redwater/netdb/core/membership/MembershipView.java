package net.redwater.netdb.core.membership;

import java.util.List;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/** What the directory needs to know about membership. Every method takes constant time. */
public interface MembershipView {

    /** Returns the floodfills that are established now. */
    FloodfillTable getTable();

    /**
     * Returns every table that a ready router may be using, oldest first: those in force here during the last view lag,
     * the current one, and those that scheduled additions will soon bring. A write needs its quorums in each (R8).
     */
    List<FloodfillTable> getWriteTables();

    /** Returns whether a floodfill has {@code endpoint} in one of the {@link #getWriteTables write tables}. */
    default boolean hasFloodfillAt(Endpoint endpoint) {
        for (FloodfillTable table : getWriteTables()) {
            if (table.hasEndpoint(endpoint)) {
                return true;
            }
        }
        return false;
    }

    /** Returns what the table may be used for. Listeners are not told of the change from {@code WRITABLE} to {@code CURRENT}. */
    TableState getTableState();

    default boolean isReadable() {
        return getTableState().isAtLeast(TableState.OUTDATED);
    }

    default boolean isReady() {
        return getTableState().isAtLeast(TableState.CURRENT);
    }

    default boolean isWritable() {
        return getTableState() == TableState.WRITABLE;
    }

    /** Returns whether most peers of the latest poll were silent. It explains failures, and no quorum depends on it. */
    boolean isIsolated();

    /** Returns whether the floodfill at {@code position} fails this router's probes. Only a floodfill sends any. */
    default boolean isSilent(long position) {
        return false;
    }

    /** Returns the current table without the members of which the other side of a split may not know (R15). */
    default FloodfillTable getCommonTable() {
        return getTable();
    }

    /** Returns for how long no save has counted the floodfill at {@code position}, if it has just been removed with a lost third (R15), or else 0. */
    default long getSaveFreeMillis(long position) {
        return 0;
    }

    /** Returns whether the network is split, and the floodfill at {@code position} may be on the other side. */
    default boolean mayBeSeparated(long position) {
        return false;
    }

    /** Returns how often this founder has found that its roster had lost the later members, whose saves it has missed (R7). */
    default int getRosterRestoreCount() {
        return 0;
    }

    /** Returns a clause that names the settings or versions in which this router differs from the floodfills, if that makes it unusable. */
    default @Nullable String findIncompatibility() {
        return null;
    }

    /** Returns the highest protocol version whose features this router may use. It can fall, and other routers see a change at other times. */
    default int getActiveVersion() {
        return VersionRange.SUPPORTED.min();
    }

    /** Returns whether this router has stopped volunteering, so that others may remove it although it is not silent. */
    default boolean isOptedOut() {
        return false;
    }

    /** Returns whether every member of the current table was activated a view lag ago or earlier. */
    default boolean areActivationsKnownToAll() {
        return false;
    }

    /**
     * Returns whether this floodfill may still be removed for a silence that has ended, or was removed so recently that a
     * publisher may not know of it (R8).
     */
    default boolean isRemovalUnsettled() {
        return false;
    }

    /** Returns whether this floodfill's answers may count. They do not while most of its table may have agreed to remove it (R15). */
    default boolean mayAnswer() {
        return isReadable();
    }

    /** Returns the contact that the candidate at {@code position} has proven, if this router knows it. */
    default @Nullable Contact findCandidate(long position) {
        return null;
    }

    /** Returns by how much the median of the floodfills' clocks is ahead of the wall time, or 0 if that is unknown or beyond the skew. */
    default long getMedianClockLeadMillis() {
        return 0;
    }

    /** Hints at a newer table or an isolation. It causes direct traffic, so no lookup's outcome may trigger it (R12). */
    default void checkForChanges() {}

    /** Returns the hot keys on which the latest poll's floodfills agree, with their pushes since. No lookup of this router affects them (R12). */
    default HotKeyList getHotKeys() {
        return HotKeyList.EMPTY;
    }

    /** Returns the hot keys that this floodfill adds to its answers, because polls have not brought them to every router yet. */
    default HotKeyList getNewHotKeys() {
        return HotKeyList.EMPTY;
    }

    /** Reports that this floodfill refers the lookups of {@code routingKey} to {@code proxyCount} proxies (O6). */
    default void reportHotKey(RoutingKey routingKey, int proxyCount) {}

    /** Announces that the lookups of {@code routingKey} have just jumped to a rate that is not known yet. */
    default void reportCrowd(RoutingKey routingKey) {}

    /** Sets the listener that learns from each reply to a probe since when that peer has run. Only a floodfill sends any. */
    default void setPeerStartListener(Prober.StartListener listener) {}

    /** Runs {@code listener} after each change of the tables or of one of the conditions above. */
    void addListener(Runnable listener);
}
