package net.redwater.netdb.fuzz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** Edits the keys and values that a restarting router loads from its disk. */
final class StorageInjector extends Injector {
    private static final byte VERIFIED_TIME_ROW_KIND = 'v';
    private static final Pattern REWIND_MESSAGE = Pattern.compile(
            "the network's time has been set back by (\\d+) s, and the key is in a later epoch by the former time");

    /** A router measures the rewind at its first verification, which follows the load by at most this time. */
    private static final long MAX_VERIFICATION_DELAY_SECONDS = 10;

    /** For each router index, how far ahead of its clock the edited verified times of 8 bytes were, in seconds. */
    private final Map<Integer, List<Long>> rewindSecondsByRouter = new HashMap<>();

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment environment) {
        Storage disk = environment.storage();
        Storage storage = new ForwardingStorage(disk) {
            @Override
            public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
                Mutator mutator = getMutator();
                disk.load(table, (key, value) -> {
                    byte[] editedKey = mutator.readInt(8) == 1 ? mutator.mutateMessage(key) : key;
                    byte[] editedValue = mutator.readInt(2) == 1 ? mutator.mutateMessage(value) : value;
                    if (isVerifiedTime(table, editedKey, editedValue) && !Arrays.equals(editedValue, value)) {
                        long rewindMillis = new ByteReader(editedValue).readLong()
                                - environment.clock().getWallTimeMillis();
                        rewindSecondsByRouter
                                .computeIfAbsent(routerIndex, index -> new ArrayList<>())
                                .add(rewindMillis / 1000);
                    }
                    visitor.accept(editedKey, editedValue);
                });
            }
        };
        return environment.withStorage(storage);
    }

    /** A well-formed verified time in the future is what a floodfill loads after a real backward step of all clocks. */
    @Override
    boolean isExpectedFailure(SimulatedRouter router, OperationResult.Unavailable result) {
        Matcher matcher = REWIND_MESSAGE.matcher(result.message());
        if (!matcher.matches()) {
            return false;
        }
        long reportedSeconds = Long.parseLong(matcher.group(1));
        return rewindSecondsByRouter.getOrDefault(router.getIndex(), List.of()).stream()
                .anyMatch(seconds ->
                        reportedSeconds <= seconds && reportedSeconds >= seconds - MAX_VERIFICATION_DELAY_SECONDS);
    }

    private static boolean isVerifiedTime(Storage.Table table, byte[] key, byte[] value) {
        return table == Storage.Table.MEMBERSHIP
                && key.length > 0
                && key[0] == VERIFIED_TIME_ROW_KIND
                && value.length == Long.BYTES;
    }
}
