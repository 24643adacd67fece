package net.redwater.netdb.testbed.hostile;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.poll.Vote;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** Serves membership requests in mode {@link MisbehaviorMode#FALSE_ROSTER}. Each page comes only at its third request, just in time. */
final class FalseRosterServer {
    private static final long PAGE_DELAY_MILLIS = 1500;
    private static final int REQUESTS_PER_PAGE = 3;
    private static final int MAX_DOWNLOAD_COUNT = 65_536;

    private final Environment environment;
    private final Map<Digest, byte[]> pages = new HashMap<>();
    private final Map<List<Object>, Integer> requestCounts = new BoundedMap<>(MAX_DOWNLOAD_COUNT);
    private final byte[] manifest;
    private final Digest rosterDigest;

    FalseRosterServer(Environment environment, long salt) {
        this.environment = environment;
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < Roster.MAX_PAGE_COUNT; index++) {
            byte[] page = new ByteWriter().writeLong(salt + index).toByteArray();
            Digest digest = Digest.compute(environment.crypto(), page);
            pages.put(digest, page);
            digest.write(writer);
        }
        manifest = writer.toByteArray();
        rosterDigest = Digest.compute(environment.crypto(), manifest);
    }

    void handleRequest(IncomingRequest request, RequestHandler honestHandler) {
        ByteReader reader = RequestType.createReader(request.getPayload());
        switch (MembershipMessage.read(reader)) {
            case POLL -> honestHandler.handleRequest(new AlteredPoll(request));
            case GET_MANIFEST -> {
                int offset = reader.skip(Long.BYTES).readU8() * Request.MAX_BLOB_BYTES;
                request.reply(
                        MembershipMessage.EMPTY_PAYLOAD,
                        Arrays.copyOfRange(manifest, offset, offset + Request.MAX_BLOB_BYTES));
            }
            case GET_PAGE -> servePage(request, Digest.read(reader));
            default -> honestHandler.handleRequest(request);
        }
    }

    private void servePage(IncomingRequest request, Digest digest) {
        if (requestCounts.merge(List.of(request.getSource(), digest), 1, Integer::sum) % REQUESTS_PER_PAGE == 0) {
            environment
                    .scheduler()
                    .schedule(
                            PAGE_DELAY_MILLIS, () -> request.reply(MembershipMessage.EMPTY_PAYLOAD, pages.get(digest)));
        }
    }

    /** Replaces the roster in the honest handler's vote. */
    private final class AlteredPoll extends ForwardingRequest {
        AlteredPoll(IncomingRequest delegate) {
            super(delegate);
        }

        @Override
        public void reply(byte[] payload, byte @Nullable [] attachment) {
            Vote vote = Vote.decode(payload);
            super.reply(
                    new Vote(
                                    Vote.Freshness.FRESH,
                                    false,
                                    false,
                                    vote.time(),
                                    rosterDigest,
                                    pages.size(),
                                    0,
                                    vote.hotKeys())
                            .encode(),
                    null);
        }
    }
}
