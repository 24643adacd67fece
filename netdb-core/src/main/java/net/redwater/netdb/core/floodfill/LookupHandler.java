package net.redwater.netdb.core.floodfill;

import java.util.function.Function;
import net.redwater.netdb.core.attestation.AttestQuery;
import net.redwater.netdb.core.attestation.Attester;
import net.redwater.netdb.core.attestation.CrowdDetector;
import net.redwater.netdb.core.catchup.Placement;
import net.redwater.netdb.core.catchup.ReadinessTracker;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import org.jspecify.annotations.Nullable;

/** Answers clients and proxies with the stamp of the newest durable record, or else of the retirement, and offers the record as the attachment. */
final class LookupHandler {
    private final Clock clock;
    private final RecordStore store;
    private final RetirementStore retirements;
    private final ReadinessTracker readinessTracker;
    private final Placement placement;
    private final ReferralPolicy referralPolicy;
    private final Attester attester;
    private final CrowdDetector crowdDetector;
    private final FetchPacer fetchPacer;
    private final Counter answerCounter;
    private final Counter referralCounter;
    private final Counter attestationCounter;
    private final Counter notReadyCounter;

    LookupHandler(
            Environment environment,
            RecordStore store,
            RetirementStore retirements,
            ReadinessTracker readinessTracker,
            Placement placement,
            ReferralPolicy referralPolicy,
            Attester attester,
            CrowdDetector crowdDetector,
            FetchPacer fetchPacer) {
        Metrics metrics = environment.metrics();
        clock = environment.clock();
        this.store = store;
        this.retirements = retirements;
        this.readinessTracker = readinessTracker;
        this.placement = placement;
        this.referralPolicy = referralPolicy;
        this.attester = attester;
        this.crowdDetector = crowdDetector;
        this.fetchPacer = fetchPacer;
        answerCounter = metrics.getCounter("floodfill_answers", "Lookup queries answered.");
        referralCounter = metrics.getCounter("floodfill_referrals", "Answers that referred the client to proxies.");
        attestationCounter = metrics.getCounter("floodfill_attestations", "Answers signed for proxies.");
        notReadyCounter = metrics.getCounter("floodfill_not_ready_replies", "Lookup queries refused with NOT_READY.");
    }

    void handleLookup(IncomingRequest request) {
        LookupQuery query = LookupQuery.decode(request.getPayload());
        crowdDetector.recordQuery(query.routingKey(), request.getPriority());
        SignedRecord record = findRecord(request, query.routingKey());
        Referral referral = referralPolicy.recordLookup(query.routingKey(), record);
        if (referralPolicy.shouldShedLookup(query.routingKey())) {
            request.shedHotKeyQuery();
            return;
        }
        answerQuery(request, query, record, referral, answer -> {
            answerCounter.increment();
            if (referral.isHot()) {
                referralCounter.increment();
            }
            return answer.withNewHotKeys(referralPolicy.getNewHotKeys())
                    .withProvisional(readinessTracker.isProvisional(query.routingKey()))
                    .encode();
        });
    }

    void handleAttest(IncomingRequest request) {
        AttestQuery query = AttestQuery.decode(request.getPayload());
        if (!placement.isSentByFloodfill(request)) {
            request.refuse(new DirectoryReply.NotReady().encode());
            return;
        }
        SignedRecord record = retirements.selectRecord(
                query.challenge().routingKey(),
                store.getRecords().get(query.challenge().routingKey()));
        Referral referral = referralPolicy.recordAttestQuery(query, request.getSource(), record);
        answerQuery(request, query.toLookupQuery(), record, referral, answer -> {
            attestationCounter.increment();
            return attester.createReply(query.challenge(), answer);
        });
    }

    /** Only the samples of a {@link RepairCostEstimator} find a claim. */
    private @Nullable SignedRecord findRecord(IncomingRequest request, RoutingKey routingKey) {
        SignedRecord record = store.findRecord(routingKey);
        if (record != null && record.isClaim()) {
            return placement.isSentByFloodfill(request) ? record : null;
        }
        return retirements.selectRecord(routingKey, record);
    }

    private void answerQuery(
            IncomingRequest request,
            LookupQuery query,
            @Nullable SignedRecord record,
            Referral referral,
            Function<DirectoryReply.Answer, byte[]> encoder) {
        ReadinessTracker.Readiness readiness =
                readinessTracker.getReadiness(query.routingKey(), store.findRecord(query.routingKey()), record);
        if (request.getPriority() == Priority.RETRY
                && (placement.getGroupMask(query.routingKey()) & ~readiness.groupMask()) != 0) {
            fetchPacer.expediteFetch();
        }
        // An answer in no group counts for nothing, but gives the reader a last known record.
        if (readiness.groupMask() == 0 && (record == null || !placement.isTableExpired())) {
            notReadyCounter.increment();
            request.refuse(new DirectoryReply.NotReady().encode());
            return;
        }
        if (!request.requestAdmission(query.routingKey().suffix())) {
            return;
        }
        VersionStamp stamp = record == null ? VersionStamp.NONE : record.getStamp();
        request.reply(
                encoder.apply(new DirectoryReply.Answer(
                        stamp,
                        readiness.groupMask(),
                        readiness.servicesOnly(),
                        referral,
                        clock.getWallTimeMillis(),
                        HotKeyList.EMPTY,
                        false,
                        readiness.repaired())),
                record != null && stamp.isNewerThan(query.knownStamp()) ? record.getBytes() : null);
    }
}
