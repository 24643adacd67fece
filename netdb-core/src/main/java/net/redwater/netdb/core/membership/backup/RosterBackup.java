package net.redwater.netdb.core.membership.backup;

import java.security.MessageDigest;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Entries of a founder's roster under a MAC that only this founder can compute, so that whoever keeps them cannot choose them.
 *
 * @param contentId names the entries, whatever the time
 * @param issueWallMillis orders the backups of one founder
 */
record RosterBackup(long founderPosition, long contentId, long issueWallMillis, List<Member> members, Digest mac) {
    /** This many entries with IPv6 addresses and no extensions fit in an attachment. */
    static final int MAX_MEMBER_COUNT = 60;

    /** The room for entries beside the MAC and three numbers. */
    static final int MAX_MEMBER_BYTES = Request.MAX_BLOB_BYTES - Digest.BYTES - 3 * Long.BYTES;

    /** The {@code contentId} that stands for no backup. */
    static final long NO_CONTENT_ID = 0;

    static RosterBackup decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        Digest mac = Digest.read(reader);
        return new RosterBackup(
                reader.readLong(),
                reader.readLong(),
                Member.readTime(reader),
                Roster.decodeMembers(reader.readRemainingBytes()),
                mac);
    }

    /** Returns a backup with the MAC of this router. */
    static RosterBackup create(MembershipContext context, long contentId, long issueWallMillis, List<Member> members) {
        CryptoSuite crypto = context.getCrypto();
        byte[] macKey = crypto.deriveKey(context.identity().seed(), "netdb roster backup");
        long position = context.getOwnPosition();
        byte[] message = new RosterBackup(position, contentId, issueWallMillis, members, new Digest(0, 0))
                .appendContent(
                        new ByteWriter().writeLong(context.getParameters().networkId()));
        return new RosterBackup(
                position,
                contentId,
                issueWallMillis,
                members,
                Digest.read(new ByteReader(crypto.hmac(macKey, message))));
    }

    /** Returns whether this router has issued the backup, in this network. */
    boolean isAuthentic(MembershipContext context) {
        return MessageDigest.isEqual(
                encode(), create(context, contentId, issueWallMillis, members).encode());
    }

    byte[] encode() {
        return appendContent(mac.write(new ByteWriter()));
    }

    private byte[] appendContent(ByteWriter writer) {
        writer.writeLong(founderPosition).writeLong(contentId).writeLong(issueWallMillis);
        members.forEach(member -> member.write(writer));
        return writer.toByteArray();
    }
}
