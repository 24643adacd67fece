package net.redwater.netdb.core.membership.backup;

import java.util.Arrays;
import net.redwater.netdb.core.exchange.Response;

/** A founder's reply to {@code SYNC_BACKUP}. */
enum BackupVerdict {
    /** The holder keeps its backup, or replaces it with the attached one. */
    KEEP(0),
    /** The network consists of founders again, so that no backup is needed. */
    DELETE(1),
    /** The founder has lost its roster, so the others may have too. */
    RESTORING(2);

    private final int code;

    BackupVerdict(int code) {
        this.code = code;
    }

    byte[] encode() {
        return new byte[] {(byte) code};
    }

    boolean matchesReply(Response.Reply reply) {
        return Arrays.equals(reply.payload(), encode());
    }
}
