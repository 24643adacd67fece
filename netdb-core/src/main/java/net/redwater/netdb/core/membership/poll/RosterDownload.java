package net.redwater.netdb.core.membership.poll;

import java.util.List;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.RosterSketch;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the roster with a given digest: as a delta if a known roster is similar to one of the voter's versions, or else its manifest and the pages
 * that no known roster has. Everything is checked against the digest.
 */
final class RosterDownload {

    private final MembershipContext context;
    private final Roster base;
    private final VoteTally.Ballot ballot;
    private final List<Roster> knownRosters;
    private final Consumer<@Nullable Roster> callback;
    private final PageDownload pages;
    private boolean cancelled;

    /** {@code callback} runs once, with null on failure. */
    RosterDownload(
            MembershipContext context, VoteTally tally, VoteTally.Ballot ballot, Consumer<@Nullable Roster> callback) {
        this.context = context;
        this.ballot = ballot;
        this.callback = callback;
        base = tally.getBase();
        pages = new PageDownload(context, tally.getVoters(), ballot.voters(), this::handlePages);
        knownRosters = tally.getKnownRosters();
    }

    void start() {
        // A roster of twice the size has no version in common with the local one.
        if (ballot.pageCount() <= 2 * base.getPageCount()) {
            fetchDelta(base, new ByteWriter());
        } else {
            fetchManifest(0, new ByteWriter());
        }
    }

    /** Sends no more requests, and does not run the callback. */
    void cancel() {
        cancelled = true;
        pages.cancel();
    }

    /** Appends the remaining parts of the delta from {@code source}. */
    private void fetchDelta(Roster source, ByteWriter delta) {
        int partIndex = delta.getLength() / DeltaReply.MAX_PART_BYTES;
        ByteWriter payload = MembershipMessage.GET_DELTA
                .createWriter()
                .writeLong(ballot.rosterDigest().high());
        source.getSketch().write(payload).writeU8(partIndex);
        context.fetchAttachment(List.of(ballot.voters().get(0)), payload.toByteArray(), Priority.UPKEEP, bytes -> {
            if (cancelled) {
                return;
            }
            DeltaReply reply = bytes.length == 0 ? null : context.decodeOrNull(() -> DeltaReply.decode(bytes));
            if (reply instanceof DeltaReply.Part part) {
                delta.writeBytes(part.bytes());
                if (partIndex + 1 < part.partCount() && part.bytes().length == DeltaReply.MAX_PART_BYTES) {
                    fetchDelta(source, delta);
                } else {
                    applyDelta(source, delta.toByteArray());
                }
            } else if (reply instanceof DeltaReply.Mismatch mismatch && source.equals(base)) {
                fetchDeltaFromSimilarRoster(mismatch.targetSketch());
            } else {
                fetchManifest(0, new ByteWriter());
            }
        });
    }

    /** A voter that is behind has no version near the local roster, but an earlier local version may be near its own. */
    private void fetchDeltaFromSimilarRoster(RosterSketch targetSketch) {
        knownRosters.stream()
                .filter(roster -> !roster.equals(base) && targetSketch.findDelta(context.getCrypto(), roster) != null)
                .findFirst()
                .ifPresentOrElse(
                        roster -> fetchDelta(roster, new ByteWriter()), () -> fetchManifest(0, new ByteWriter()));
    }

    private void applyDelta(Roster source, byte[] delta) {
        Roster roster = context.decodeOrNull(
                () -> context.cache().applyDelta(context.getCrypto(), source, RosterDelta.decode(delta)));
        if (roster != null && roster.getDigest().equals(ballot.rosterDigest())) {
            callback.accept(roster);
        } else {
            fetchManifest(0, new ByteWriter());
        }
    }

    /** Appends the remaining parts of the manifest from one voter, and starts over with the next voter on failure. */
    private void fetchManifest(int voterIndex, ByteWriter manifest) {
        if (voterIndex == ballot.voters().size()) {
            callback.accept(null);
            return;
        }
        byte[] payload = MembershipMessage.GET_MANIFEST
                .createWriter()
                .writeLong(ballot.rosterDigest().high())
                .writeU8(manifest.getLength() / Request.MAX_BLOB_BYTES)
                .toByteArray();
        context.fetchAttachment(List.of(ballot.voters().get(voterIndex)), payload, Priority.FIRST_ATTEMPT, part -> {
            if (cancelled) {
                return;
            }
            manifest.writeBytes(part);
            int missingBytes = ballot.pageCount() * Digest.BYTES - manifest.getLength();
            if (missingBytes > 0 && part.length == Request.MAX_BLOB_BYTES) {
                fetchManifest(voterIndex, manifest);
            } else if (missingBytes == 0
                    && Digest.compute(context.getCrypto(), manifest.toByteArray())
                            .equals(ballot.rosterDigest())) {
                pages.start(new ByteReader(manifest.toByteArray()), knownRosters);
            } else {
                fetchManifest(voterIndex + 1, new ByteWriter());
            }
        });
    }

    private void handlePages(byte @Nullable [] bytes) {
        callback.accept(
                bytes == null
                        ? null
                        : context.decodeOrNull(() -> context.cache().decodeRoster(context.getCrypto(), bytes)));
    }
}
