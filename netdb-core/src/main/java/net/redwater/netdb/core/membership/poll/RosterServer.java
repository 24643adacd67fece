package net.redwater.netdb.core.membership.poll;

import java.util.Arrays;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** Answers polls and downloads from the local roster's recent versions. */
public final class RosterServer {
    private final MembershipContext context;
    private final LocalRoster local;

    public RosterServer(MembershipContext context, LocalRoster local) {
        this.context = context;
        this.local = local;
    }

    public void handlePoll(IncomingRequest request, ByteReader reader, boolean isolated) {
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
        Vote vote = new Vote(
                local.isFresh() && !isolated,
                context.getWallMillis(),
                roster.getDigest(),
                roster.getPageCount(),
                baseIndex);
        request.reply(vote.encode(), base == null ? null : encodeDelta(base, roster));
    }

    public void handleManifestRequest(IncomingRequest request, ByteReader reader) {
        Roster version = findVersion(reader.readLong());
        int offset = reader.readU8() * Request.MAX_BLOB_BYTES;
        reader.requireEnd();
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
        byte[] page = Roster.findPage(local.getVersions(), pageDigest);
        if (page == null) {
            request.refuse(MembershipMessage.EMPTY_PAYLOAD);
        } else {
            request.reply(MembershipMessage.EMPTY_PAYLOAD, page);
        }
    }

    /** Returns null if there is no change, or if the requester has to download the changed pages instead. */
    private byte @Nullable [] encodeDelta(Roster base, Roster roster) {
        byte[] delta = context.cache().getDelta(base, roster).encode();
        return delta.length == 0 || delta.length > Request.MAX_BLOB_BYTES ? null : delta;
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
