package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;

/** Answers lookups with the stamp of the newest durable record, and offers the record as the attachment. */
final class LookupHandler implements RequestHandler {
    private final RecordStore store;
    private final ReadinessTracker readinessTracker;
    private final Counter answerCounter;
    private final Counter notReadyCounter;

    LookupHandler(Metrics metrics, RecordStore store, ReadinessTracker readinessTracker) {
        this.store = store;
        this.readinessTracker = readinessTracker;
        answerCounter = metrics.getCounter("floodfill_answers", "Lookup queries answered.");
        notReadyCounter = metrics.getCounter("floodfill_not_ready_replies", "Lookup queries refused with NOT_READY.");
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        LookupQuery query = LookupQuery.decode(request.getPayload());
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
        answerCounter.increment();
        VersionStamp stamp = record == null ? VersionStamp.NONE : record.getStamp();
        request.reply(
                new DirectoryReply.Answer(stamp, readiness == Readiness.PROVISIONAL).encode(),
                record != null && stamp.isNewerThan(query.knownStamp()) ? record.getBytes() : null);
    }
}
