package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import net.redwater.netdb.core.quota.QuotaStatus;
import org.jspecify.annotations.Nullable;

/** Decides whether a router volunteers as a floodfill. */
record FloodfillPolicy(FloodfillMode mode, long bandwidthBytesPerSecond, long maxClockSkewMillis) {
    private static final long MIN_BANDWIDTH_BYTES_PER_SECOND = 128_000;

    /** A floodfill that uses up its quota loses its age, and its replicas must copy its records, in every month. */
    private static final long MIN_QUOTA_BYTES = 300_000_000_000L;

    private static final long MIN_UPTIME_MILLIS = Duration.ofHours(2).toMillis();

    /**
     * What a router has measured about itself.
     *
     * @param endpointKnown whether it has an endpoint to announce
     * @param optedIn whether it is a founder or has opted in, possibly before a restart
     * @param clockOffsetMillis its clock minus the median of its peers' clocks
     */
    record Observations(
            Reachability reachability,
            boolean endpointKnown,
            boolean optedIn,
            long uptimeMillis,
            long clockOffsetMillis) {}

    record Decision(boolean volunteer, String reason) {}

    /** Returns null unless {@code quota} keeps the router from volunteering. */
    @Nullable
    Decision checkQuota(QuotaStatus quota, boolean optedIn) {
        if (quota.isSuspended()) {
            return new Decision(
                    false,
                    "the monthly traffic quota was used up, so this router serves no one until "
                            + Instant.ofEpochMilli(quota.resumeAtMillis()).truncatedTo(ChronoUnit.MINUTES));
        }
        return mode == FloodfillMode.AUTO && !optedIn && quota.limitBytes() < MIN_QUOTA_BYTES
                ? new Decision(
                        false,
                        "floodfill = \"auto\", but the monthly traffic quota is below the required "
                                + MIN_QUOTA_BYTES / 1_000_000_000 + " GB")
                : null;
    }

    Decision makeDecision(Observations observations) {
        String setting = "floodfill = \"" + mode.name().toLowerCase(Locale.ROOT) + "\"";
        if (mode == FloodfillMode.OFF) {
            return new Decision(false, setting);
        }
        String unmetRequirement = findUnmetRequirement(observations);
        if (unmetRequirement != null) {
            return new Decision(false, setting + ", but " + unmetRequirement);
        }
        if (observations.reachability() == Reachability.UNKNOWN) {
            return new Decision(true, setting + "; reachability could not be tested");
        }
        return new Decision(true, mode == FloodfillMode.ON ? setting : setting + ", and the router qualifies");
    }

    private @Nullable String findUnmetRequirement(Observations observations) {
        if (observations.reachability() == Reachability.FIREWALLED) {
            return "the router is firewalled; open or forward its UDP port";
        }
        if (!observations.endpointKnown() && !observations.optedIn()) {
            return "the external address is not known yet";
        }
        if (mode == FloodfillMode.ON) {
            return null;
        }
        if (bandwidthBytesPerSecond < MIN_BANDWIDTH_BYTES_PER_SECOND) {
            return "the bandwidth limit is " + bandwidthBytesPerSecond / 1000 + " KB/s, below the required "
                    + MIN_BANDWIDTH_BYTES_PER_SECOND / 1000 + " KB/s";
        }
        // Leaving costs a floodfill its age, so neither a restart nor peers' claims about the time may cause it (R14).
        return observations.optedIn() ? null : findUnmetEntryRequirement(observations);
    }

    private @Nullable String findUnmetEntryRequirement(Observations observations) {
        if (observations.reachability() == Reachability.UNKNOWN) {
            return "too few routers could test reachability; set reachability = \"public\" if the UDP port is open";
        }
        // Two routers that are each within half of the skew of the median are within the skew of each other.
        if (Math.abs(observations.clockOffsetMillis()) > maxClockSkewMillis / 2) {
            return "the clock differs from the peers' by " + observations.clockOffsetMillis()
                    + " ms, more than the allowed " + maxClockSkewMillis / 2 + " ms";
        }
        if (observations.uptimeMillis() < MIN_UPTIME_MILLIS) {
            return "the uptime is "
                    + Duration.ofMillis(observations.uptimeMillis()).toMinutes() + " min, below the required "
                    + Duration.ofMillis(MIN_UPTIME_MILLIS).toMinutes() + " min";
        }
        return null;
    }
}
