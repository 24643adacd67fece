package net.redwater.netdb.router.monitoring;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.time.Instant;
import net.redwater.netdb.core.quota.QuotaStatus;
import org.jspecify.annotations.Nullable;

/** The JSON form of a traffic quota, in the status and in the console. */
public final class QuotaJson {
    private QuotaJson() {}

    public static JsonNode encodeQuota(@Nullable QuotaStatus quota) {
        return quota == null
                ? JsonNodeFactory.instance.nullNode()
                : JsonNodeFactory.instance
                        .objectNode()
                        .put("limit_bytes", quota.limitBytes())
                        .put("used_bytes", quota.usedBytes())
                        .put("resets_at", formatTime(quota.resetAtMillis()))
                        .put("suspended_until", quota.isSuspended() ? formatTime(quota.resumeAtMillis()) : null);
    }

    private static String formatTime(long wallMillis) {
        return Instant.ofEpochSecond(wallMillis / 1000).toString();
    }
}
