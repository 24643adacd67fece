package net.redwater.netdb.core.floodfill;

import java.util.function.Function;
import net.redwater.netdb.core.attestation.AttestQuery;
import net.redwater.netdb.core.attestation.Attester;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;

/** Answers clients and proxies with the stamp of the newest durable record, and offers the record as the attachment. */
final class LookupHandler {
    private final RecordStore store;
    private final ReadinessTracker readinessTracker;
    private final Placement placement;
    private final ReferralPolicy referralPolicy;
    private final Attester attester;
    private final Counter answerCounter;
    private final Counter referralCounter;
    private final Counter attestationCounter;
    private final Counter notReadyCounter;

    LookupHandler(
            Metrics metrics,
            RecordStore store,
            ReadinessTracker readinessTracker,
            Placement placement,
            ReferralPolicy referralPolicy,
            Attester attester) {
        this.store = store;
        this.readinessTracker = readinessTracker;
        this.placement = placement;
        this.referralPolicy = referralPolicy;
        this.attester = attester;
        answerCounter = metrics.getCounter("floodfill_answers", "Lookup queries answered.");
        referralCounter = metrics.getCounter("floodfill_referrals", "Answers that referred the client to proxies.");
        attestationCounter = metrics.getCounter("floodfill_attestations", "Answers signed for proxies.");
        notReadyCounter = metrics.getCounter("floodfill_not_ready_replies", "Lookup queries refused with NOT_READY.");
    }

    void handleLookup(IncomingRequest request) {
        LookupQuery query = LookupQuery.decode(request.getPayload());
        ReferralPolicy.Action action = referralPolicy.selectAction(query.routingKey());
        if (action == ReferralPolicy.Action.SHED) {
            request.shedQuery();
            return;
        }
        boolean referral = action == ReferralPolicy.Action.ANSWER_AND_REFER;
        answerQuery(request, query, answer -> {
            answerCounter.increment();
            if (referral) {
                referralCounter.increment();
            }
            return new DirectoryReply.Answer(answer.stamp(), answer.provisional(), referral).encode();
        });
    }

    void handleAttest(IncomingRequest request) {
        AttestQuery query = AttestQuery.decode(request.getPayload());
        if (!placement.isFloodfill(request.getSource())) {
            request.refuse(new DirectoryReply.NotReady().encode());
            return;
        }
        referralPolicy.recordAttestQuery(query.challenge().routingKey());
        answerQuery(request, query.toLookupQuery(), answer -> {
            attestationCounter.increment();
            return attester.createReply(request.getSource(), query.challenge(), answer);
        });
    }

    private void answerQuery(
            IncomingRequest request, LookupQuery query, Function<DirectoryReply.Answer, byte[]> encoder) {
        SignedRecord record = store.findRecord(query.routingKey());
        Readiness readiness = readinessTracker.getReadiness(query.routingKey(), record != null);
        if (readiness == Readiness.NOT_READY) {
            notReadyCounter.increment();
            request.refuse(new DirectoryReply.NotReady().encode());
            return;
        }
        if (!request.requestAdmission(query.routingKey().suffix())) {
            return;
        }
        if (readiness == Readiness.PROVISIONAL) {
            // Otherwise it would displace an answer that the reader can count.
            request.excludeFromRules();
        }
        VersionStamp stamp = record == null ? VersionStamp.NONE : record.getStamp();
        request.reply(
                encoder.apply(new DirectoryReply.Answer(stamp, readiness == Readiness.PROVISIONAL)),
                record != null && stamp.isNewerThan(query.knownStamp()) ? record.getBytes() : null);
    }
}
