package net.redwater.netdb.core.attestation;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.directory.CompletionRules;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * Collects the attestations of one batch. It verifies them and their record, or one hostile replica could invalidate the
 * batch for every client. Whether they suffice is for each client to decide.
 */
final class AttestationCollector {
    private static final int ROUND_TIMEOUT_MILLIS = 1000;

    private final ProxyContext context;
    private final ProxiedKey key;
    private final ReplicaGroups groups;
    private final Challenge challenge;
    private final Consumer<Map<Contact, Attestation>> callback;
    private final Map<Contact, Attestation> attestations = new LinkedHashMap<>();

    AttestationCollector(
            ProxyContext context,
            ProxiedKey key,
            ReplicaGroups groups,
            byte[] merkleRoot,
            Consumer<Map<Contact, Attestation>> callback) {
        this.context = context;
        this.key = key;
        this.groups = groups;
        this.callback = callback;
        challenge = new Challenge(key.routingKey, merkleRoot);
    }

    /** Asks {@code quorum}, with the rest of {@code rankedMembers} as spares. */
    void start(List<Contact> rankedMembers, List<Contact> quorum) {
        quorum.forEach(replica -> key.schedule.recordQuery(replica, context.getMonotonicMillis()));
        List<Request.CompletionRule> rules =
                CompletionRules.create(rankedMembers, groups.getReadQuorums(), member -> false);
        sendRound(rankedMembers, quorum, rules, 1, response -> {
            List<Contact> missing = rankedMembers.stream()
                    .filter(member -> !attestations.containsKey(member))
                    .toList();
            if (response.timedOut()
                    || response.replies().size() == rankedMembers.size()
                    || Quorum.areMet(groups.getReadQuorums(), attestations::containsKey)) {
                deliverAttestations();
            } else {
                // Invalid replies satisfied the rules and could do so again, so the second round has none.
                sendRound(missing, missing, List.of(), missing.size(), lastResponse -> deliverAttestations());
            }
        });
    }

    /** Surplus attestations would cost each client bytes and a verification, so those of older versions are dropped. */
    private void deliverAttestations() {
        if (Quorum.areMet(groups.getReadQuorums(), attestations::containsKey)) {
            List<Contact> newestFirst = attestations.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue(
                            Comparator.comparing(Attestation::stamp).reversed()))
                    .map(Map.Entry::getKey)
                    .toList();
            attestations.keySet().retainAll(ReplicaSchedule.selectQuorum(groups, newestFirst));
        }
        callback.accept(attestations);
    }

    private void sendRound(
            List<Contact> targets,
            List<Contact> primaries,
            List<Request.CompletionRule> rules,
            int attachmentLimit,
            Consumer<Response> continuation) {
        byte[] payload = new AttestQuery(challenge, key.getNewestStamp()).encode();
        List<Request.Target> queries = targets.stream()
                .map(target -> new Request.Target(target, payload, !primaries.contains(target)))
                .toList();
        long askedAtMillis = context.getMonotonicMillis();
        context.directChannel()
                .send(new Request(queries, rules, attachmentLimit, null, false, ROUND_TIMEOUT_MILLIS), response -> {
                    recordResponse(response, askedAtMillis);
                    primaries.stream()
                            .filter(replica -> !attestations.containsKey(replica))
                            .forEach(replica -> key.schedule.recordFailure(replica, context.getMonotonicMillis()));
                    continuation.accept(response);
                });
    }

    private void recordResponse(Response response, long askedAtMillis) {
        for (Response.Reply reply : response.replies()) {
            if (reply.attachment() != null) {
                context.parseRecord(key.routingKey, reply.attachment()).ifPresent(key::addRecord);
            }
        }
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
            boolean valid = !attestation.stamp().isNewerThan(key.getNewestStamp())
                    && attestation
                            .computeSignerKey(crypto)
                            .equals(reply.floodfill().routerKey())
                    && attestation.isAuthentic(
                            crypto, context.network().parameters().networkId(), challenge);
            return valid ? Optional.of(parsed) : Optional.empty();
        } catch (MalformedMessageException exception) {
            return Optional.empty();
        }
    }
}
