package net.redwater.netdb.core.membership.maintenance;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Asks random floodfills whether they reach members that this one does not, and answers such requests.
 *
 * <p>Connectivity is not transitive. Without this, the floodfills that lack a link to a member would keep gossiping it and
 * removing it, and their polls would keep listing it again. An answer can only prevent a removal, never cause one (R14).
 */
public final class IndirectProber {
    /** The reply has one bit per member. */
    private static final int MAX_MEMBER_COUNT = Integer.SIZE;

    private static final int PEER_COUNT = 5;

    /** A single liar must not keep a departed member listed, however few peers reply. */
    private static final int MIN_CONFIRMATION_COUNT = 2;

    /** Bounds the probes that requests can cause, whoever sends them. */
    private static final int MAX_PROBES_PER_TICK = 8;

    private final MembershipContext context;
    private final LocalRoster local;
    private final Prober prober;
    private final DepartureTracker departures;
    private int probeBudget;
    private int skippedTickCount;

    IndirectProber(MembershipContext context, LocalRoster local, Prober prober, DepartureTracker departures) {
        this.context = context;
        this.local = local;
        this.prober = prober;
        this.departures = departures;
    }

    /** Renews the budget, and sends the indirect probes that are due. A corroborated silence is checked only if {@code needsCheck} accepts the position. */
    void handleTick(LongPredicate needsCheck) {
        probeBudget = MAX_PROBES_PER_TICK;
        if (departures.isDepartureMassive() && ++skippedTickCount < PEER_COUNT) {
            // Hundreds of suspects would take a quarter of the budget.
            return;
        }
        skippedTickCount = 0;
        List<Long> positions = departures.takeIndirectProbeTargets(needsCheck, MAX_MEMBER_COUNT);
        if (positions.isEmpty()) {
            return;
        }
        List<Contact> peers = local.getTable()
                .drawContacts(
                        context.environment().random(),
                        PEER_COUNT,
                        peer -> peer.getPosition() != context.getOwnPosition()
                                && !departures.isSuspected(peer.getPosition()));
        if (peers.size() < MIN_CONFIRMATION_COUNT) {
            positions.forEach(departures::handleIndirectSilence);
            return;
        }
        ByteWriter payload = MembershipMessage.PROBE_INDIRECTLY.createWriter().writeU8(positions.size());
        positions.forEach(payload::writeLong);
        context.sendToAll(
                peers, payload.toByteArray(), peers.size(), Request.MAX_TIMEOUT_MILLIS, Priority.UPKEEP, response -> {
                    if (response.relayBusy()) {
                        return;
                    }
                    List<Integer> masks = response.replies().stream()
                            .filter(reply -> reply.payload().length == Integer.BYTES)
                            .map(reply -> new ByteReader(reply.payload()).readInt())
                            .toList();
                    for (int index = 0; index < positions.size(); index++) {
                        handleVerdicts(positions.get(index), masks, 1 << index);
                    }
                });
    }

    public void handleRequest(IncomingRequest request, ByteReader reader) {
        long[] positions = new long[reader.readBoundedU8("member count", MAX_MEMBER_COUNT)];
        Arrays.setAll(positions, index -> reader.readLong());
        reader.requireEnd();
        List<Contact> targets = Arrays.stream(positions)
                .distinct()
                .filter(position -> !departures.isSuspected(position))
                .mapToObj(local.getRoster()::findMember)
                .filter(Objects::nonNull)
                .map(Member::getContact)
                .limit(probeBudget)
                .toList();
        probeBudget -= targets.size();
        if (targets.isEmpty()) {
            request.reply(encodeMask(positions, position -> false), null);
        } else {
            prober.probePeers(
                    QueryClass.GOSSIP,
                    targets,
                    targets.size(),
                    result -> request.reply(encodeMask(positions, result::isServing), null));
        }
    }

    /** It takes half of the replies to establish that a link is missing, but fewer to confirm it again. */
    private void handleVerdicts(long position, List<Integer> masks, int memberBit) {
        long confirmationCount =
                masks.stream().filter(mask -> (mask & memberBit) != 0).count();
        if (confirmationCount == 0) {
            departures.handleIndirectSilence(position);
        }
        if (confirmationCount < MIN_CONFIRMATION_COUNT) {
            return;
        }
        if (2 * confirmationCount >= masks.size() || departures.isUnlinked(position)) {
            departures.handleIndirectReply(position);
        } else {
            departures.repeatIndirectProbe(position);
        }
    }

    private static byte[] encodeMask(long[] positions, LongPredicate isServing) {
        int mask = 0;
        for (int index = 0; index < positions.length; index++) {
            if (isServing.test(positions[index])) {
                mask |= 1 << index;
            }
        }
        return new ByteWriter().writeInt(mask).toByteArray();
    }
}
