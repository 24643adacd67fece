package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.client.ProxyRequestFactory.ProxyRequest;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** Verifies the proxies' answers to one lookup, adds them to its tally, and keeps what they show about the proxies. */
final class ProxyAnswers {
    /** This many proxies that lack the closest group count as one last relay that reports it silent (R6). */
    private static final int SENIOR_ONLY_ANSWER_COUNT = 2;

    private final ClientContext context;
    private final RecordKey key;
    private final ReplicaStates states;
    private final ReadTally tally;
    private final Set<Contact> seniorOnlyProxies = new HashSet<>();
    private int statedWindowMillis;
    private int failedBatchCount;
    private boolean invalidAnswerReceived;

    ProxyAnswers(ClientContext context, RecordKey key, ReplicaStates states, ReadTally tally) {
        this.context = context;
        this.key = key;
        this.states = states;
        this.tally = tally;
    }

    /** Returns how many answers have been plausible without completing the lookup. */
    int getFailedBatchCount() {
        return failedBatchCount;
    }

    boolean hasInvalidAnswer() {
        return invalidAnswerReceived;
    }

    /** Returns how many more answers the lookup is expected to need. */
    int getMissingCount() {
        return Math.max(1, context.hotKeys().getAnswerCount(key) - seniorOnlyProxies.size());
    }

    /** Returns whether the answers in {@code response} complete the lookup. */
    boolean recordAnswers(Attempt attempt, ProxyRequest sent, Response response, ReplicaGroups groups) {
        List<Contact> honestProxies = new ArrayList<>();
        for (Response.Reply reply : response.replies()) {
            if (reply.attachment() == null
                    || !recordAnswer(attempt, sent, reply.floodfill(), reply.attachment(), groups)) {
                continue;
            }
            honestProxies.add(reply.floodfill());
            if (tally.getVerdict(groups, false) != ReadTally.Verdict.INCOMPLETE) {
                saveRoute(attempt, sent, honestProxies);
                return true;
            }
        }
        failedBatchCount += honestProxies.size();
        return false;
    }

    /** Returns whether {@code attachment} is a valid answer. */
    private boolean recordAnswer(
            Attempt attempt, ProxyRequest sent, Contact proxy, byte[] attachment, ReplicaGroups groups) {
        ProxyAnswer answer;
        try {
            answer = ProxyAnswer.decode(attachment);
        } catch (MalformedMessageException exception) {
            invalidAnswerReceived = true;
            return false;
        }
        Map<Contact, DirectoryReply.Answer> answers = answer.verifyAnswers(
                context.environment().crypto(),
                context.network().parameters().networkId(),
                sent.query(),
                groups.getMembers());
        SignedRecord knownRecord = sent.route().record();
        byte[] record = answer.record().length == 0 && knownRecord != null ? knownRecord.getBytes() : answer.record();
        if (!tally.recordAttestedAnswers(attempt, answers, record)) {
            // An honest proxy whose batch failed sends no attestations. Asking more proxies would add to the cause.
            invalidAnswerReceived |= !answer.attestations().isEmpty();
            failedBatchCount += answer.attestations().isEmpty() ? 1 : 0;
            return false;
        }
        statedWindowMillis = answer.windowMillis();
        ReferralVote.findReferral(groups, states)
                .ifPresent(referral -> context.hotKeys().putReferral(key, referral));
        if (ProxyAnswer.hasOnlySeniorQuorum(groups, answers.keySet())
                && seniorOnlyProxies.add(proxy)
                && seniorOnlyProxies.size() == SENIOR_ONLY_ANSWER_COUNT) {
            groups.closest().stream()
                    .map(states::getState)
                    .filter(state -> state.reply == null && state.getMissCount() == 0)
                    .forEach(state -> state.recordMiss(attempt));
        }
        return true;
    }

    /** Lets the identity's next lookup of the key start where this one succeeded. */
    private void saveRoute(Attempt attempt, ProxyRequest sent, List<Contact> proxies) {
        int proxyCount = proxies.equals(sent.route().proxies()) ? sent.route().proxyCount() : sent.proxyCount();
        context.hotKeys()
                .putRoute(
                        key,
                        attempt.tunnel(),
                        new HotKeys.Route(proxies, proxyCount, statedWindowMillis, tally.getNewestRecord()),
                        seniorOnlyProxies.containsAll(proxies) ? SENIOR_ONLY_ANSWER_COUNT : 1);
    }
}
