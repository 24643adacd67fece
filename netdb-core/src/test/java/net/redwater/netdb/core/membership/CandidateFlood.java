package net.redwater.netdb.core.membership;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.admission.AdmissionVerdict;
import net.redwater.netdb.core.membership.probe.ProbeReply;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;

/** Candidates that only announce themselves and answer probes. Each starts a new probation at one random founder per interval, until it is admitted. */
final class CandidateFlood {
    private final MembershipCluster cluster;
    private final NetworkParameters parameters;
    private final CryptoSuite crypto;
    private final long intervalMillis;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Candidate> candidates = new ArrayList<>();

    CandidateFlood(MembershipCluster cluster, int count, IntFunction<Endpoint> toEndpoint, long intervalMillis) {
        this.cluster = cluster;
        this.intervalMillis = intervalMillis;
        parameters = cluster.getDefinition().parameters();
        crypto = cluster.getNetwork().getCrypto();
        for (int index = 0; index < count; index++) {
            Candidate candidate = new Candidate(cluster.getNetwork().addHost(toEndpoint.apply(index)));
            candidates.add(candidate);
            cluster.getNetwork().getScheduler().schedule(random.nextLong(intervalMillis), candidate::startProbation);
        }
    }

    long countAdmitted() {
        return candidates.stream()
                .filter(candidate -> candidate.verdict == AdmissionVerdict.ADMITTED)
                .count();
    }

    private final class Candidate {
        private final RouterIdentity identity = cluster.createIdentity();
        private final Contact contact;
        private final Exchange exchange;
        private Announcement announcement;
        private AdmissionVerdict verdict = AdmissionVerdict.BUSY;

        Candidate(TestHost host) {
            contact = Contact.of(identity, host.getEndpoint());
            exchange = new Exchange(host.getEnvironment(), parameters, identity, position -> null);
            exchange.recordFirstStart();
            exchange.registerHandler(RequestType.MEMBERSHIP, request -> {
                PeerTime time = new PeerTime(cluster.getWallMillis(), true, ClockJump.NONE);
                request.reply(new ProbeReply(false, time, Long.MAX_VALUE, announcement.memberId(), 0).encode(), null);
            });
            host.setReceiver(
                    (source, datagram) -> exchange.handleDatagram(source, DatagramType.of(datagram), datagram));
        }

        void startProbation() {
            long nowMillis = cluster.getWallMillis();
            Member member = new Member(
                    new Floodfill(contact, nowMillis),
                    SlotSchedule.roundUpToSlot(nowMillis + parameters.probationMillis()));
            announcement = Announcement.sign(crypto, parameters.networkId(), identity, member);
            sendAnnouncement();
        }

        private void sendAnnouncement() {
            List<Floodfill> founders = cluster.getDefinition().founders();
            Contact target = founders.get(random.nextInt(founders.size())).contact();
            byte[] payload = MembershipMessage.ANNOUNCE
                    .createWriter()
                    .writeBytes(announcement.encoding())
                    .toByteArray();
            exchange.getDirectChannel().send(Request.createSingle(target, payload, 1000), response -> {
                verdict = Arrays.stream(AdmissionVerdict.values())
                        .filter(each -> response.replies().stream()
                                .anyMatch(reply -> Arrays.equals(reply.payload(), each.encode())))
                        .findFirst()
                        .orElse(AdmissionVerdict.BUSY);
                if (verdict != AdmissionVerdict.ADMITTED) {
                    Runnable task = verdict == AdmissionVerdict.PROBING ? this::sendAnnouncement : this::startProbation;
                    cluster.getNetwork().getScheduler().schedule(intervalMillis, task);
                }
            });
        }
    }
}
