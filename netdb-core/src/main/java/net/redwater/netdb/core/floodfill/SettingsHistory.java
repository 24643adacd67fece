package net.redwater.netdb.core.floodfill;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.membership.state.SharedSettings;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Checksums;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** What a floodfill remembers of earlier network files, until the records that were saved under them have expired. */
final class SettingsHistory {
    private static final byte[] ROW_KEY = "network settings".getBytes(StandardCharsets.US_ASCII);

    private final Environment environment;
    private final NetworkDefinition network;
    private final NetworkParameters parameters;
    private final SharedSettings settings;

    /** Empty on a new disk, and on one of a release that did not store the settings. */
    private byte[] storedRow = {};

    /** The lifetimes of an earlier network file, or 0 if they were no longer than the current ones. */
    private long maxServiceLifetimeMillis;

    private long maxRouterLifetimeMillis;

    /** Whether the network file has replaced its operator keys, which drops the changes that those have signed. */
    private boolean operatorsReplaced;

    private boolean routingChanged;
    private boolean migrationPending;

    SettingsHistory(Environment environment, NetworkDefinition network) {
        this.environment = environment;
        this.network = network;
        parameters = network.parameters();
        settings = SharedSettings.of(network);
        resetLifetimes();
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            if (Arrays.equals(key, ROW_KEY)) {
                loadRow(value);
            }
        });
    }

    int computeSettingsChecksum() {
        return settings.computeChecksum();
    }

    /** Takes a stored record as evidence of the earlier settings, if those are not stored themselves. */
    void inspectRecord(RoutingKey storedKey, SignedRecord record) {
        if (storedRow.length == 0 || operatorsReplaced) {
            raiseLifetime(record.getHeader().type(), record.getHeader().getLifetimeMillis());
            if (!getRoutingKeys(record).contains(storedKey)) {
                recordRoutingChange();
            }
        }
    }

    /** Returns the longest lifetime of {@code type} under which a record that is still live may have been saved. */
    long getMaxLifetimeMillis(RecordType type) {
        return Math.max(
                parameters.getLifetimeMillis(type),
                type == RecordType.SERVICE ? maxServiceLifetimeMillis : maxRouterLifetimeMillis);
    }

    /** A record of a shortened lifetime must outlast the versions of the former lifetime that it supersedes (R2). A term lasts as its fence (T7). */
    long getRetentionMillis(RecordHeader header) {
        long lifetimeMillis = getMaxLifetimeMillis(header.type());
        return header.rank().hasTerm()
                ? parameters.computeFenceRetentionMillis(lifetimeMillis)
                : lifetimeMillis + 2 * parameters.maxClockSkewMillis();
    }

    /** Returns the current routing keys of {@code record} for the longest lifetime. */
    List<RoutingKey> getRoutingKeys(SignedRecord record) {
        RecordHeader header = record.getHeader();
        return network.getRoutingKeys(
                environment.crypto(),
                record,
                Math.max(
                        parameters.getLatestExpiryMillis(header),
                        header.publishTimeMillis() + getMaxLifetimeMillis(header.type())));
    }

    long getMaxRetentionMillis() {
        return Math.max(getMaxLifetimeMillis(RecordType.SERVICE), getMaxLifetimeMillis(RecordType.ROUTER))
                + 2 * parameters.maxClockSkewMillis();
    }

    /** Returns whether live records may have been saved under other routing keys than they have now. */
    boolean hasRoutingChanged() {
        return routingChanged;
    }

    /** Returns whether this floodfill may lack such records of its range. */
    boolean isMigrationPending() {
        return migrationPending;
    }

    void finishMigration() {
        migrationPending = false;
        saveRow();
    }

    /** Stores the current settings, once the other floodfills have confirmed them. {@code expiryListener} runs when the history is dropped. */
    void confirmSettings(Runnable expiryListener) {
        saveRow();
        if (routingChanged || maxServiceLifetimeMillis > 0 || maxRouterLifetimeMillis > 0) {
            expireAt(environment.clock().getRunningMillis() + getMaxRetentionMillis(), expiryListener);
        }
    }

    /** A shared clock step looks like a suspend, which advances the timers, so {@code endMillis} is in running time. */
    private void expireAt(long endMillis, Runnable expiryListener) {
        long delayMillis = endMillis - environment.clock().getRunningMillis();
        if (delayMillis > 0) {
            environment.scheduler().schedule(delayMillis, () -> expireAt(endMillis, expiryListener));
            return;
        }
        resetLifetimes();
        routingChanged = false;
        finishMigration();
        expiryListener.run();
    }

    private void recordRoutingChange() {
        routingChanged = true;
        migrationPending = true;
    }

    private void resetLifetimes() {
        maxServiceLifetimeMillis = 0;
        maxRouterLifetimeMillis = 0;
    }

    /** No valid record has a longer lifetime than {@link RecordValidator} allows, so such a value is damage. Each of its epochs would cost a hash per record. */
    private void raiseLifetime(RecordType type, long lifetimeMillis) {
        if (lifetimeMillis <= parameters.getLifetimeMillis(type)
                || lifetimeMillis > parameters.getLifetimeMillis(type) + RecordValidator.MAX_LIFETIME_EXCESS_MILLIS) {
            return;
        }
        if (type == RecordType.SERVICE) {
            maxServiceLifetimeMillis = Math.max(maxServiceLifetimeMillis, lifetimeMillis);
        } else {
            maxRouterLifetimeMillis = Math.max(maxRouterLifetimeMillis, lifetimeMillis);
        }
    }

    private void saveRow() {
        byte[] row = new ByteWriter()
                .writeBytes(settings.encode())
                .writeLong(getMaxLifetimeMillis(RecordType.SERVICE))
                .writeLong(getMaxLifetimeMillis(RecordType.ROUTER))
                .writeBoolean(routingChanged)
                .writeBoolean(migrationPending)
                .writeInt(computeOperatorChecksum())
                .toByteArray();
        if (!Arrays.equals(row, storedRow)) {
            storedRow = row;
            environment.storage().put(Storage.Table.ROUTER_STATE, ROW_KEY, row, Storage.WriteCallback.NONE);
        }
    }

    private void loadRow(byte[] row) {
        try {
            ByteReader reader = new ByteReader(row);
            SharedSettings storedSettings = SharedSettings.decode(reader.readBytes(SharedSettings.BYTES));
            raiseLifetime(RecordType.SERVICE, reader.readLong());
            raiseLifetime(RecordType.ROUTER, reader.readLong());
            routingChanged = reader.readBoolean();
            migrationPending = reader.readBoolean();
            int operatorChecksum = reader.getRemaining() == 0 ? 0 : reader.readInt();
            operatorsReplaced = operatorChecksum != 0 && operatorChecksum != computeOperatorChecksum();
            if (operatorsReplaced || !settings.hasSameRoutingKeys(storedSettings)) {
                recordRoutingChange();
            }
            storedRow = row;
        } catch (MalformedMessageException exception) {
            resetLifetimes();
            recordRoutingChange();
        }
    }

    /** Returns 0 for a network without operator keys. */
    private int computeOperatorChecksum() {
        Operators operators = network.operators();
        return operators == null
                ? 0
                : Checksums.computeCrc32c(operators.write(new ByteWriter()).toByteArray()) | 1;
    }
}
