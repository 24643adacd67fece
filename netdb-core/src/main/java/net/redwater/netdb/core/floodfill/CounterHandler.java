package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.catchup.DiskVerifier;
import net.redwater.netdb.core.catchup.Placement;
import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.wire.ByteWriter;

/** Stores the write counters that other floodfills announce, and returns them after their restarts (R7). */
record CounterHandler(Placement placement, DiskVerifier diskVerifier) implements RequestHandler {
    @Override
    public void handleRequest(IncomingRequest request) {
        CounterQuery query = CounterQuery.decode(request.getPayload());
        long position = query.requesterPosition();
        if (position == placement.getPosition() || !placement.isSentByFloodfill(request, position)) {
            request.refuse(new DirectoryReply.NotReady().encode());
            return;
        }
        ByteWriter reply = new ByteWriter(WriteToken.BYTES);
        diskVerifier.getToken(position).write(reply);
        diskVerifier.recordSentToken(position);
        diskVerifier.storeToken(position, query.token(), durable -> {
            if (durable) {
                request.reply(reply.toByteArray(), null);
            } else {
                request.refuse(new DirectoryReply.NotReady().encode());
            }
        });
    }
}
