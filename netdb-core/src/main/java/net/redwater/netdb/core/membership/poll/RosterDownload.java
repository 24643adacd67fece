package net.redwater.netdb.core.membership.poll;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the roster with a given digest: its manifest, then the pages that no known roster has. Everything is checked
 * against the digest, so pages may come from any peer.
 */
final class RosterDownload {
    private static final int TIMEOUT_MILLIS = 2000;
    private static final int MAX_PAGE_ATTEMPTS = 4;

    /** About 95 KB, which a floodfill with the minimum uplink sends in under a second. */
    private static final int WINDOW_PAGES_PER_PEER = 24;

    private static final int MAX_WINDOW_PAGES = 64;

    private final MembershipContext context;
    private final VoteTally.Ballot ballot;
    private final List<Contact> peers;
    private final List<Roster> knownRosters;
    private final Consumer<@Nullable Roster> callback;
    private final Map<Digest, byte[]> pages = new LinkedHashMap<>();
    private final Queue<Digest> unrequestedPages = new ArrayDeque<>();
    private int pendingPageCount;
    private boolean finished;

    /** {@code callback} runs once, with null on failure. */
    RosterDownload(
            MembershipContext context,
            VoteTally.Ballot ballot,
            List<Contact> peers,
            List<Roster> knownRosters,
            Consumer<@Nullable Roster> callback) {
        this.context = context;
        this.ballot = ballot;
        this.peers = peers;
        this.knownRosters = knownRosters;
        this.callback = callback;
    }

    void start() {
        fetchManifest(0, new ByteWriter());
    }

    /** Sends no more requests, and does not run the callback. */
    void cancel() {
        finished = true;
    }

    /** Appends the remaining parts of the manifest from one voter, and starts over with the next voter on failure. */
    private void fetchManifest(int voterIndex, ByteWriter manifest) {
        if (voterIndex == ballot.voters().size()) {
            finishDownload(null);
            return;
        }
        byte[] payload = MembershipMessage.GET_MANIFEST
                .createWriter()
                .writeLong(ballot.rosterDigest().high())
                .writeU8(manifest.getLength() / Request.MAX_BLOB_BYTES)
                .toByteArray();
        context.fetchAttachment(ballot.voters().get(voterIndex), payload, TIMEOUT_MILLIS, part -> {
            if (finished) {
                return;
            }
            manifest.writeBytes(part);
            int missingBytes = ballot.pageCount() * Digest.BYTES - manifest.getLength();
            if (missingBytes > 0 && part.length == Request.MAX_BLOB_BYTES) {
                fetchManifest(voterIndex, manifest);
            } else if (missingBytes == 0 && hasDigest(manifest.toByteArray(), ballot.rosterDigest())) {
                fetchPages(new ByteReader(manifest.toByteArray()));
            } else {
                fetchManifest(voterIndex + 1, new ByteWriter());
            }
        });
    }

    private void fetchPages(ByteReader manifest) {
        while (manifest.getRemaining() > 0) {
            Digest pageDigest = Digest.read(manifest);
            byte[] page = Roster.findPage(knownRosters, pageDigest);
            pages.put(pageDigest, page == null ? MembershipMessage.EMPTY_PAYLOAD : page);
            if (page == null) {
                unrequestedPages.add(pageDigest);
            }
        }
        fillWindow();
    }

    private void fillWindow() {
        int windowPages = Math.min(MAX_WINDOW_PAGES, WINDOW_PAGES_PER_PEER * peers.size());
        while (pendingPageCount < windowPages && !unrequestedPages.isEmpty()) {
            pendingPageCount++;
            fetchPage(unrequestedPages.remove(), unrequestedPages.size(), 0);
        }
        if (pendingPageCount == 0) {
            ByteWriter writer = new ByteWriter();
            pages.values().forEach(writer::writeBytes);
            finishDownload(context.decodeOrNull(
                    () -> context.cache().decodeRoster(context.getCrypto(), writer.toByteArray())));
        }
    }

    /** The first attempts spread the load over all peers; retries go to those that voted for this very roster. */
    private void fetchPage(Digest pageDigest, int sequenceNumber, int attemptIndex) {
        List<Contact> sources = attemptIndex == 0 ? peers : ballot.voters();
        Contact source = sources.get((sequenceNumber + attemptIndex) % sources.size());
        byte[] payload =
                pageDigest.write(MembershipMessage.GET_PAGE.createWriter()).toByteArray();
        context.fetchAttachment(source, payload, TIMEOUT_MILLIS, page -> {
            if (finished) {
                return;
            }
            if (hasDigest(page, pageDigest)) {
                pages.put(pageDigest, page);
                pendingPageCount--;
                fillWindow();
            } else if (attemptIndex + 1 < MAX_PAGE_ATTEMPTS) {
                fetchPage(pageDigest, sequenceNumber, attemptIndex + 1);
            } else {
                finishDownload(null);
            }
        });
    }

    private boolean hasDigest(byte[] bytes, Digest expected) {
        return Digest.compute(context.getCrypto(), bytes).equals(expected);
    }

    private void finishDownload(@Nullable Roster roster) {
        finished = true;
        callback.accept(roster);
    }
}
