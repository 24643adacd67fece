package net.redwater.netdb.core.membership.admission;

import static net.redwater.netdb.core.membership.admission.SlotLottery.MAX_WINNER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.membership.admission.SlotLottery.Ticket;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import org.junit.jupiter.api.Test;

class SlotLotteryTest {
    private final CryptoSuite crypto = new StandardCryptoSuite();
    private final Random random = new Random(1);

    @Test
    void floodfillsThatExchangeOnlyTheirWinnersAgreeOnTheWinnersOfAllTickets() {
        for (int round = 0; round < 300; round++) {
            int prefixCount = 1 + random.nextInt(80);
            List<Ticket> tickets = IntStream.range(0, 1 + random.nextInt(150))
                    .mapToObj(index -> Ticket.create(crypto, 0, random.nextInt(prefixCount), random.nextLong()))
                    .toList();
            int splitIndex = random.nextInt(tickets.size());
            List<Ticket> gossiped = new ArrayList<>(selectWinners(tickets.subList(0, splitIndex)));
            gossiped.addAll(selectWinners(tickets.subList(splitIndex, tickets.size())));
            Collections.shuffle(gossiped, random);

            List<Ticket> winners = selectWinners(tickets);

            assertThat(selectWinners(gossiped)).containsExactlyInAnyOrderElementsOf(winners);
            assertThat(winners).hasSize(Math.min(MAX_WINNER_COUNT, tickets.size()));
            assertThat(getPrefixes(winners))
                    .hasSize(Math.min(MAX_WINNER_COUNT, getPrefixes(tickets).size()));
        }
    }

    @Test
    void volunteerWinsItsShareOfThePrefixesHoweverManyKeysTheOthersHave() {
        SlotLottery lottery = new SlotLottery();
        int prefixCount = 4 * MAX_WINNER_COUNT;
        int slotCount = 400;
        int winCount = 0;
        for (int slot = 0; slot < slotCount; slot++) {
            long slotMillis = slot * SlotSchedule.SLOT_MILLIS;
            for (int index = 0; index < 4 * prefixCount; index++) {
                lottery.addTicket(Ticket.create(crypto, slotMillis, 1 + index % (prefixCount - 1), random.nextLong()));
            }
            Ticket ticket = Ticket.create(crypto, slotMillis, 0, 0);
            winCount += lottery.isLikelyToWin(ticket) && lottery.canWin(ticket) ? 1 : 0;
        }

        // The mean is 100, and the standard deviation 9.
        assertThat(winCount).isBetween(70, 130);
    }

    @Test
    void fullSlotFiltersMostTicketsOfTheNextOneAndNoneLater() {
        SlotLottery lottery = new SlotLottery();
        IntStream.range(0, 3200).forEach(prefix -> lottery.addTicket(Ticket.create(crypto, 0, prefix, prefix)));

        assertThat(countLikelyWinners(lottery, 1)).isBetween(MAX_WINNER_COUNT, 4 * MAX_WINNER_COUNT);
        assertThat(countLikelyWinners(lottery, 8)).isEqualTo(3200);
    }

    private int countLikelyWinners(SlotLottery lottery, int slot) {
        return (int) IntStream.range(0, 3200)
                .filter(prefix ->
                        lottery.isLikelyToWin(Ticket.create(crypto, slot * SlotSchedule.SLOT_MILLIS, prefix, prefix)))
                .count();
    }

    private static List<Ticket> selectWinners(List<Ticket> tickets) {
        SlotLottery lottery = new SlotLottery();
        tickets.forEach(lottery::addTicket);
        return tickets.stream()
                .filter(ticket -> lottery.isWinner(0, ticket.position()))
                .toList();
    }

    private static Set<Long> getPrefixes(List<Ticket> tickets) {
        return tickets.stream().map(Ticket::prefix).collect(Collectors.toSet());
    }
}
