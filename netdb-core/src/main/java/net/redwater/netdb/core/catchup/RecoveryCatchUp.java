package net.redwater.netdb.core.catchup;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Tells which gaps close once every survivor of a {@link NetworkRecovery} has been copied, because the operators have given up
 * the versions on other disks (R15). The recovery may stay in the network file, and must not excuse a later loss. So it applies
 * to one catch-up only, which starts with a kept disk and within the longest retention of its time.
 */
final class RecoveryCatchUp {
    /** The row has the time of the latest recovery whose catch-up has ended. */
    private static final byte[] ROW_KEY = "completed recovery".getBytes(StandardCharsets.US_ASCII);

    private final Environment environment;
    private final long maxRetentionMillis;

    /** Null if the network file has no recovery, or its catch-up has ended. */
    private @Nullable NetworkRecovery recovery;

    /** Empty unless the catch-up is in progress. */
    private List<Long> survivorPositions = List.of();

    private long maxGapStartMillis;

    RecoveryCatchUp(Environment environment, NetworkDefinition network) {
        this.environment = environment;
        maxRetentionMillis = network.parameters().getMaxRetentionMillis();
        recovery = network.recovery();
        if (recovery != null) {
            byte[] completedRow = encodeRow(recovery);
            environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
                if (Arrays.equals(key, ROW_KEY) && Arrays.equals(value, completedRow)) {
                    recovery = null;
                }
            });
        }
    }

    /** Applies a pending recovery to the gaps that start by the monotonic time {@code restartGapMillis}. */
    void startCatchUp(long restartGapMillis) {
        if (recovery != null && environment.clock().getWallTimeMillis() - recovery.timeMillis() <= maxRetentionMillis) {
            maxGapStartMillis = restartGapMillis;
            survivorPositions = recovery.survivorKeys().stream()
                    .map(RecordKey::getPosition)
                    .sorted()
                    .toList();
        }
    }

    /** Returns the floodfills whose copies close {@code gap}, or an empty list if no recovery applies to it. */
    List<Long> getSurvivorPositions(Gap gap) {
        return gap.startMillis() <= maxGapStartMillis && !gap.sources().isEmpty() ? survivorPositions : List.of();
    }

    /** Ends the catch-up if it applies to none of {@code openGaps}. */
    void finishIfComplete(List<Gap> openGaps) {
        if (recovery != null
                && openGaps.stream().allMatch(gap -> getSurvivorPositions(gap).isEmpty())) {
            finishCatchUp();
        }
    }

    /** Ends the catch-up or forgoes it, also for later processes. */
    void finishCatchUp() {
        if (recovery != null) {
            environment
                    .storage()
                    .put(Storage.Table.ROUTER_STATE, ROW_KEY, encodeRow(recovery), Storage.WriteCallback.NONE);
            recovery = null;
            survivorPositions = List.of();
        }
    }

    private static byte[] encodeRow(NetworkRecovery recovery) {
        return new ByteWriter().writeLong(recovery.timeMillis()).toByteArray();
    }
}
