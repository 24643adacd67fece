package net.redwater.netdb.core.attestation;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.directory.CompletionRules;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * Collects the attestations of one batch. It verifies them and their record, or one hostile replica could invalidate the
 * batch for every client. Whether they suffice is for each client to decide.
 */
final class AttestationCollector {
    private static final int ROUND_TIMEOUT_MILLIS = 1000;

    /** The retries of a large batch's clients would cost far more than the wait for replicas that are working off a queue. */
    static final int LARGE_BATCH_TIMEOUT_MILLIS = 2000;

    private final ProxyContext context;
    private final ProxiedKey key;
    private final ReplicaGroups groups;
    private final Challenge challenge;
    private final int timeoutMillis;
    private final Priority priority;
    private final Consumer<Map<Contact, Attestation>> callback;
    private final Map<Contact, Attestation> attestations = new LinkedHashMap<>();

    AttestationCollector(
            ProxyContext context,
            ProxiedKey key,
            ReplicaGroups groups,
            byte[] merkleRoot,
            boolean isLargeBatch,
            Consumer<Map<Contact, Attestation>> callback) {
        this.context = context;
        this.key = key;
        this.groups = groups;
        this.callback = callback;
        timeoutMillis = isLargeBatch ? LARGE_BATCH_TIMEOUT_MILLIS : ROUND_TIMEOUT_MILLIS;
        // An overloaded replica refuses single lookups first. Its intervals limit these queries.
        priority = isLargeBatch ? Priority.UPKEEP : Priority.FIRST_ATTEMPT;
        challenge = new Challenge(key.routingKey, merkleRoot);
    }

    /** Asks {@code primaries}, with the rest of {@code rankedMembers} as spares, until {@code quorums} have attested. */
    void start(List<Quorum> quorums, List<Contact> rankedMembers, List<Contact> primaries) {
        List<Request.CompletionRule> rules = CompletionRules.create(rankedMembers, quorums, member -> false);
        long timeoutAtMillis = context.getMonotonicMillis() + timeoutMillis;
        sendRound(quorums, rankedMembers, primaries, rules, 1, response -> {
            if (Quorum.areMet(quorums, getFirmSigners()::contains)
                    || response.replies().size() == rankedMembers.size()
                    || context.getMonotonicMillis() >= timeoutAtMillis
                    || isOverloaded(quorums, response)) {
                deliverAttestations();
                return;
            }
            // Invalid replies or refusals have ended the round early and could do so again, so the second has no rules.
            List<Contact> missing = rankedMembers.stream()
                    .filter(member -> !attestations.containsKey(member))
                    .toList();
            sendRound(quorums, missing, missing, List.of(), missing.size(), lastResponse -> deliverAttestations());
        });
    }

    /** Refusals may be those of Sybils, so they show no overload while seniors reply and none of them refuses. */
    private boolean isOverloaded(List<Quorum> quorums, Response response) {
        List<Contact> responders = findResponders(response);
        List<Contact> seniors = Stream.concat(
                        response.replies().stream().map(Response.Reply::floodfill),
                        response.refusals().stream().map(Response.Refusal::floodfill))
                .filter(groups.senior()::contains)
                .toList();
        return !Quorum.areMet(quorums, responders::contains) && (seniors.isEmpty() || !responders.containsAll(seniors));
    }

    /** Surplus attestations would cost each client bytes and a verification, so those of older versions are dropped. */
    private void deliverAttestations() {
        List<Quorum> quorums = ProxyAnswer.hasOnlySeniorQuorum(groups, getFirmSigners())
                ? List.of(QuorumPolicy.getGroupReadQuorum(groups.senior()))
                : QuorumPolicy.getConfirmedReadQuorums(groups);
        if (Quorum.areMet(quorums, getFirmSigners()::contains)) {
            List<Contact> newestFirst = attestations.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue(Comparator.comparing((Attestation attestation) ->
                                    attestation.answer().stamp())
                            .reversed()))
                    .map(Map.Entry::getKey)
                    .filter(getFirmSigners()::contains)
                    .toList();
            attestations.keySet().retainAll(ReplicaSchedule.selectMembers(quorums, newestFirst));
        }
        Set<Contact> firmSigners = getFirmSigners();
        attestations
                .keySet()
                .retainAll(attestations.keySet().stream()
                        .sorted(Comparator.comparing(signer -> !firmSigners.contains(signer)))
                        .limit(ProxyAnswer.MAX_SENT_ATTESTATION_COUNT)
                        .toList());
        callback.accept(attestations);
    }

    /**
     * An attestation that does not count (R7) must not displace another, nor one whose time a client may not share. Right clocks
     * are within half the skew of the median, but two of them, such as a replica's and this proxy's, may differ by all of it.
     */
    private Set<Contact> getFirmSigners() {
        long nowMillis = context.environment().clock().getWallTimeMillis()
                + context.membership().getMedianClockLeadMillis();
        long skewMillis = context.network().parameters().maxClockSkewMillis() / 2;
        return attestations.entrySet().stream()
                .filter(entry ->
                        entry.getValue().answer().isTimeWithin(nowMillis - 2L * timeoutMillis, nowMillis, skewMillis))
                .filter(entry -> groups.isAnswerCounted(
                        entry.getKey().getPosition(), entry.getValue().answer().groupMask()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private void sendRound(
            List<Quorum> quorums,
            List<Contact> targets,
            List<Contact> primaries,
            List<Request.CompletionRule> rules,
            int attachmentLimit,
            Consumer<Response> continuation) {
        List<Request.Target> queries = targets.stream()
                .map(target -> new Request.Target(target, createPayload(target), !primaries.contains(target)))
                .toList();
        long askedAtMillis = context.getMonotonicMillis();
        primaries.forEach(replica -> key.schedule.recordQuery(replica, askedAtMillis));
        context.directChannel()
                .send(new Request(queries, rules, attachmentLimit, null, false, timeoutMillis, priority), response -> {
                    recordResponse(response, askedAtMillis);
                    recordFailures(response, primaries, !Quorum.areMet(quorums, findResponders(response)::contains));
                    continuation.accept(response);
                });
    }

    private byte[] createPayload(Contact replica) {
        return new AttestQuery(challenge, key.getKnownStamp(), key.schedule.getUnreportedLookupCount(replica)).encode();
    }

    /** Returns the replicas whose replies have counted toward the rules, whether they are valid or not. */
    private static List<Contact> findResponders(Response response) {
        return response.replies().stream()
                .filter(reply -> {
                    DirectoryReply decoded = DirectoryReply.decode(reply.payload());
                    return !(decoded instanceof DirectoryReply.Busy || decoded instanceof DirectoryReply.NotReady);
                })
                .map(Response.Reply::floodfill)
                .toList();
    }

    private void recordFailures(Response response, List<Contact> primaries, boolean quorumsMissed) {
        List<Contact> busy =
                response.refusals().stream().map(Response.Refusal::floodfill).toList();
        busy.forEach(key.schedule::recordRefusal);
        for (Contact replica : primaries) {
            if (!attestations.containsKey(replica)) {
                key.schedule.recordMiss(replica);
                if (quorumsMissed || busy.contains(replica)) {
                    key.schedule.doubleInterval(replica);
                }
            }
        }
    }

    private void recordResponse(Response response, long askedAtMillis) {
        for (Response.Reply reply : response.replies()) {
            if (reply.attachment() != null) {
                context.parseRecord(key.routingKey, reply.attachment()).ifPresent(key::addRecord);
            }
        }
        // A lower record may have replaced the obsolete one that backed an attestation of the first round.
        attestations
                .values()
                .removeIf(attestation -> !key.isBacked(attestation.answer().stamp()));
        for (Response.Reply reply : response.replies()) {
            parseValidReply(reply).ifPresent(validReply -> {
                attestations.put(reply.floodfill(), validReply.attestation());
                key.schedule.recordAttestation(reply.floodfill(), askedAtMillis, validReply.intervalMillis());
            });
        }
    }

    /** Returns the reply if its sender signed it, and a record backs the version that it claims (R1). */
    private Optional<AttestReply> parseValidReply(Response.Reply reply) {
        CryptoSuite crypto = context.environment().crypto();
        try {
            AttestReply parsed = AttestReply.decode(reply.payload());
            Attestation attestation = parsed.attestation();
            boolean valid = key.isBacked(attestation.answer().stamp())
                    && attestation
                            .computeSignerKey(crypto)
                            .equals(reply.floodfill().routerKey())
                    && attestation.isAuthentic(
                            crypto,
                            context.network().parameters().networkId(),
                            challenge,
                            context.environment().clock().getWallTimeMillis());
            return valid ? Optional.of(parsed) : Optional.empty();
        } catch (MalformedMessageException exception) {
            return Optional.empty();
        }
    }
}
