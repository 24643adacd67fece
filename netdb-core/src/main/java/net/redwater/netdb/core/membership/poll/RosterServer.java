package net.redwater.netdb.core.membership.poll;

import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import net.redwater.netdb.core.document.DocumentVote;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.hotkey.HotKeyRegistry;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.RosterSketch;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.GrowthMemory;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.ProtocolVersions;
import net.redwater.netdb.core.membership.state.SplitState;
import net.redwater.netdb.core.membership.state.SystemClockHistory;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** Answers polls and downloads from the local roster's recent versions. */
public final class RosterServer {
    /** Each new router polls nearly every seed and takes a page from one, so this rate costs a seed about 150 KB/s. */
    private static final double MAX_POLLS_PER_MILLISECOND = 0.5;

    private static final int MAX_POLL_BURST = 200;

    /** Manifest requests multiply when the bandwidth limit refuses them, and then lower the rate of admitted polls. */
    private static final int POLLS_PER_MANIFEST_REQUEST = 4;

    private final MembershipContext context;
    private final LocalRoster local;
    private final SplitState splitState;
    private final HotKeyRegistry hotKeys;
    private final ProtocolVersions versions;
    private final SystemClockHistory clockHistory;
    private final Supplier<GrowthMemory> growthMemory;
    private final LongSupplier recoveryMillis;
    private final LeakyBucket recentPolls;
    private long recordLossReportEndMillis = Long.MIN_VALUE;

    public RosterServer(
            MembershipContext context,
            LocalRoster local,
            SplitState splitState,
            HotKeyRegistry hotKeys,
            ProtocolVersions versions,
            SystemClockHistory clockHistory,
            Supplier<GrowthMemory> growthMemory,
            LongSupplier recoveryMillis) {
        this.recoveryMillis = recoveryMillis;
        this.growthMemory = growthMemory;
        this.clockHistory = clockHistory;
        this.hotKeys = hotKeys;
        this.versions = versions;
        this.context = context;
        this.local = local;
        this.splitState = splitState;
        recentPolls = new LeakyBucket(MAX_POLLS_PER_MILLISECOND, context.getMonotonicMillis());
    }

    /** Sets {@link Vote#recordsLost} until every ready router has polled. */
    public void reportRecordLoss() {
        recordLossReportEndMillis = context.getMonotonicMillis() + SlotSchedule.MAX_VIEW_LAG_MILLIS;
    }

    public void handlePoll(IncomingRequest request, ByteReader reader) {
        int settingsChecksum = reader.readInt();
        reader.skip(DocumentVote.POLL_PADDING_BYTES);
        request.setReplyExtensions(
                context.documents().addVote(versions.getOwnVersions().toExtensions()));
        if (settingsChecksum != context.settings().computeChecksum()) {
            request.reply(context.settings().encode(), null);
            return;
        }
        int baseCount = reader.readBoundedU8("base count", LocalRoster.BASE_COUNT);
        Roster roster = local.getRoster();
        Roster base = null;
        int baseIndex = 0;
        for (int index = 0; index < baseCount; index++) {
            Roster version = findVersion(reader.readLong());
            if (version != null && (base == null || version.equals(roster))) {
                base = version;
                baseIndex = index;
            }
        }
        reader.requireEnd();
        if (local.getOrigin() == LocalRoster.Origin.PARTIAL_IMPORT) {
            request.refuse(MembershipMessage.EMPTY_PAYLOAD);
            return;
        }
        GrowthMemory memory = growthMemory.get();
        Vote vote = new Vote(
                getFreshness(),
                recordPolls(1),
                context.getMonotonicMillis() < recordLossReportEndMillis,
                clockHistory.getTime(),
                roster.getDigest(),
                roster.getPageCount(),
                baseIndex,
                hotKeys.getList(),
                hotKeys.addSubscriber(request),
                local.isDegraded(),
                memory != GrowthMemory.RECOVERED && local.mayAwaitLaterMembers(),
                memory,
                memory == GrowthMemory.RECOVERED ? recoveryMillis.getAsLong() : 0,
                splitState.getStartWallMillis());
        request.reply(
                vote.encode(), base == null ? null : encodeDelta(context.cache().getDelta(base, roster)));
    }

    public void handleDeltaRequest(IncomingRequest request, ByteReader reader) {
        Roster version = findVersion(reader.readLong());
        RosterSketch sketch = RosterSketch.read(reader);
        int partIndex = reader.readBoundedU8("part index", DeltaReply.MAX_PART_COUNT - 1);
        reader.requireEnd();
        if (version == null) {
            request.refuse(MembershipMessage.EMPTY_PAYLOAD);
            return;
        }
        RosterDelta delta = sketch.findDelta(context.getCrypto(), version, local.getVersions());
        DeltaReply.Part part = delta == null ? null : DeltaReply.Part.create(delta, partIndex);
        DeltaReply reply = part == null || part.partCount() > DeltaReply.MAX_PART_COUNT
                ? new DeltaReply.Mismatch(version.getSketch())
                : part;
        replyWithAttachment(request, reply.encode());
    }

    public void handleManifestRequest(IncomingRequest request, ByteReader reader) {
        Roster version = findVersion(reader.readLong());
        int offset = reader.readU8() * Request.MAX_BLOB_BYTES;
        reader.requireEnd();
        recordPolls(POLLS_PER_MANIFEST_REQUEST);
        if (version == null || offset >= version.getManifest().length) {
            request.refuse(MembershipMessage.EMPTY_PAYLOAD);
            return;
        }
        byte[] manifest = version.getManifest();
        int endOffset = Math.min(manifest.length, offset + Request.MAX_BLOB_BYTES);
        request.reply(MembershipMessage.EMPTY_PAYLOAD, Arrays.copyOfRange(manifest, offset, endOffset));
    }

    public void handlePageRequest(IncomingRequest request, ByteReader reader) {
        Digest pageDigest = Digest.read(reader);
        reader.requireEnd();
        replyWithAttachment(request, Roster.findPage(local.getVersions(), pageDigest));
    }

    public void handleListingCheck(IncomingRequest request, ByteReader reader) {
        QuorumProbe.sendReply(request, reader, position -> local.getRoster().findMember(position) != null);
    }

    private Vote.Freshness getFreshness() {
        if (local.isCutOff()) {
            return Vote.Freshness.CUT_OFF;
        }
        if (local.isErased()) {
            return Vote.Freshness.ERASED;
        }
        return local.mayVoteFresh() ? Vote.Freshness.FRESH : Vote.Freshness.STALE;
    }

    /** Returns whether polls exceed their rate. Timer lag would be a worse sign: every process lags while it starts. */
    private boolean recordPolls(int pollCount) {
        long nowMillis = context.getMonotonicMillis();
        recentPolls.addWithinCapacity(pollCount, 2 * MAX_POLL_BURST, nowMillis);
        return recentPolls.getLevel(nowMillis) > MAX_POLL_BURST;
    }

    /** Refuses {@code request} if {@code attachment} is null. */
    private static void replyWithAttachment(IncomingRequest request, byte @Nullable [] attachment) {
        if (attachment == null) {
            request.refuse(MembershipMessage.EMPTY_PAYLOAD);
        } else {
            request.reply(MembershipMessage.EMPTY_PAYLOAD, attachment);
        }
    }

    /** Returns null if there is no change, or if the requester has to download the changed pages instead. */
    private static byte @Nullable [] encodeDelta(RosterDelta delta) {
        byte[] bytes = delta.encode();
        return bytes.length == 0 || bytes.length > Request.MAX_BLOB_BYTES ? null : bytes;
    }

    private @Nullable Roster findVersion(long digestPrefix) {
        for (Roster version : local.getVersions()) {
            if (version.getDigest().high() == digestPrefix) {
                return version;
            }
        }
        return null;
    }
}
