package net.redwater.netdb.core.membership.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Selects the candidates that may be activated in each slot. The winners depend only on the set of tickets and not on their order, so
 * floodfills that gossip their winners agree. A rank is a hash of the prefix and the slot, which further keys in a prefix do not improve.
 */
final class SlotLottery {
    static final int MAX_WINNER_COUNT = 32;

    /** For how many slots on either side a full slot predicts the demand. */
    private static final int PREDICTION_SLOT_COUNT = 12;

    /** {@code rank} is from 0 to 1, and the lowest wins. */
    record Ticket(long activationMillis, long prefix, long position, double rank) {
        static Ticket create(CryptoSuite crypto, long activationMillis, long prefix, long position) {
            byte[] input = new ByteWriter()
                    .writeLong(activationMillis)
                    .writeLong(prefix)
                    .toByteArray();
            return new Ticket(
                    activationMillis,
                    prefix,
                    position,
                    (Digest.compute(crypto, input).high() >>> 11) * 0x1p-53);
        }
    }

    /** {@code score} is the rank plus the number of earlier tickets of the prefix, so every prefix gets one winner before any gets two. */
    private record ScoredTicket(Ticket ticket, double score) {}

    /** By activation time, then by increasing score. */
    private final NavigableMap<Long, List<ScoredTicket>> winnersBySlot = new TreeMap<>();

    boolean isWinner(long activationMillis, long position) {
        return getWinners(activationMillis).stream()
                .anyMatch(winner -> winner.ticket().position() == position);
    }

    /** Returns whether {@code ticket} would be a winner now. */
    boolean canWin(Ticket ticket) {
        return isWinner(ticket.activationMillis(), ticket.position())
                || selectWinners(ticket).stream()
                        .anyMatch(winner -> winner.ticket().equals(ticket));
    }

    /**
     * Returns whether {@code ticket} is within twice the last winning score of the adjacent slots. Without this filter, each floodfill would
     * verify and gossip the first tickets of every slot, which better ones then displace.
     */
    boolean isLikelyToWin(Ticket ticket) {
        long slotMillis = ticket.activationMillis();
        long rangeMillis = PREDICTION_SLOT_COUNT * SlotSchedule.SLOT_MILLIS;
        return winnersBySlot.subMap(slotMillis - rangeMillis, true, slotMillis + rangeMillis, true).entrySet().stream()
                .filter(slot -> slot.getValue().size() == MAX_WINNER_COUNT)
                .allMatch(slot -> ticket.rank()
                        <= Math.scalb(slot.getValue().get(MAX_WINNER_COUNT - 1).score(), (int)
                                (Math.abs(slot.getKey() - slotMillis) / SlotSchedule.SLOT_MILLIS)));
    }

    /** Adds {@code ticket}, unless its position has won the slot already, as before an address change. */
    void addTicket(Ticket ticket) {
        if (!isWinner(ticket.activationMillis(), ticket.position())) {
            winnersBySlot.put(ticket.activationMillis(), selectWinners(ticket));
        }
    }

    void removeSlotsBefore(long wallMillis) {
        winnersBySlot.headMap(wallMillis).clear();
    }

    private List<ScoredTicket> selectWinners(Ticket addedTicket) {
        List<Ticket> tickets = new ArrayList<>(List.of(addedTicket));
        getWinners(addedTicket.activationMillis()).forEach(winner -> tickets.add(winner.ticket()));
        tickets.sort(Comparator.comparingLong(Ticket::position));
        Map<Long, Integer> countsByPrefix = new HashMap<>();
        List<ScoredTicket> scoredTickets = new ArrayList<>();
        for (Ticket ticket : tickets) {
            int earlierCount = countsByPrefix.merge(ticket.prefix(), 1, Integer::sum) - 1;
            scoredTickets.add(new ScoredTicket(ticket, earlierCount + ticket.rank()));
        }
        return scoredTickets.stream()
                .sorted(Comparator.comparingDouble(ScoredTicket::score))
                .limit(MAX_WINNER_COUNT)
                .toList();
    }

    private List<ScoredTicket> getWinners(long activationMillis) {
        return winnersBySlot.getOrDefault(activationMillis, List.of());
    }
}
