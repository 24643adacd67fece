package net.redwater.netdb.core.membership;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;

/** Votes for a false roster with the most pages possible, and serves each page only at its third request, just in time. */
final class SlowVoter implements RequestHandler {
    private static final long PAGE_DELAY_MILLIS = 1500;

    private final MembershipCluster cluster;
    private final Map<Digest, byte[]> pages = new HashMap<>();
    private final Map<List<Object>, Integer> requestCounts = new HashMap<>();
    private final byte[] manifest;

    SlowVoter(MembershipCluster cluster, long salt) {
        this.cluster = cluster;
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < Roster.MAX_PAGE_COUNT; index++) {
            byte[] page = new ByteWriter().writeLong(salt + index).toByteArray();
            Digest digest = Digest.compute(cluster.getNetwork().getCrypto(), page);
            pages.put(digest, page);
            digest.write(writer);
        }
        manifest = writer.toByteArray();
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        ByteReader reader = RequestType.createReader(request.getPayload());
        switch (MembershipMessage.read(reader)) {
            case POLL ->
                request.reply(
                        LyingVoter.encodeVote(
                                cluster, Digest.compute(cluster.getNetwork().getCrypto(), manifest), pages.size()),
                        null);
            case GET_MANIFEST -> {
                int offset = reader.skip(Long.BYTES).readU8() * Request.MAX_BLOB_BYTES;
                request.reply(
                        MembershipMessage.EMPTY_PAYLOAD,
                        Arrays.copyOfRange(manifest, offset, offset + Request.MAX_BLOB_BYTES));
            }
            default -> {
                Digest digest = Digest.read(reader);
                if (requestCounts.merge(List.of(request.getSource(), digest), 1, Integer::sum) % 3 == 0) {
                    cluster.getNetwork()
                            .getScheduler()
                            .schedule(
                                    PAGE_DELAY_MILLIS,
                                    () -> request.reply(MembershipMessage.EMPTY_PAYLOAD, pages.get(digest)));
                }
            }
        }
    }
}
