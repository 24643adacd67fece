package net.redwater.netdb.core.directory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;

/** The messages with which a floodfill is asked for random router records, and the choice of the floodfills to ask. */
public final class RelaySamples {
    /** The most records that a query may ask for. At least 5 fit in the attachment, whatever their size. */
    public static final int MAX_RECORD_COUNT = 16;

    private RelaySamples() {}

    public static byte[] encodeQuery(int recordCount) {
        return RequestType.RELAY_SAMPLE.createWriter().writeU8(recordCount).toByteArray();
    }

    /** Returns the record count, or throws {@link MalformedMessageException}. */
    public static int decodeQuery(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        int recordCount = reader.readBoundedU8("record count", MAX_RECORD_COUNT);
        reader.requireEnd();
        return recordCount;
    }

    public static byte[] encodeReply(boolean served) {
        return new ByteWriter(1).writeBoolean(served).toByteArray();
    }

    /** Returns whether the floodfill's pool was ready. */
    public static boolean isServed(Response.Reply reply) {
        return Arrays.equals(reply.payload(), encodeReply(true));
    }

    /** Returns the attachment with {@code relays}, up to the first that does not fit. */
    public static byte[] encodeRelays(List<RelayRecord> relays) {
        ByteWriter writer = new ByteWriter();
        for (RelayRecord relay : relays) {
            byte[] record = relay.signedRecord().getBytes();
            if (writer.getLength() + Short.BYTES + record.length > Request.MAX_BLOB_BYTES) {
                break;
            }
            writer.writeSizedBytes(record);
        }
        return writer.toByteArray();
    }

    /** Returns the live relays among an attachment's first {@code maxCount} records, up to the first that is not authentic. */
    public static List<RelayRecord> readRelays(
            Environment environment, RecordValidator validator, byte[] attachment, int maxCount) {
        List<RelayRecord> relays = new ArrayList<>();
        ByteReader reader = new ByteReader(attachment);
        try {
            for (int count = 0; count < maxCount && reader.getRemaining() > 0; count++) {
                SignedRecord record = validator.validateAuthentic(reader.readSizedBytes());
                RelayRecord relay = RelayRecord.parse(record, environment.transport());
                if (relay != null && validator.isUsable(record.getHeader())) {
                    relays.add(relay);
                }
            }
        } catch (InvalidRecordException | MalformedMessageException exception) {
            environment
                    .metrics()
                    .getCounter("relay_samples_invalid", "Relay samples with a malformed or invalid record.")
                    .increment();
        }
        return relays;
    }

    /**
     * Draws a random replica of a random key for each source, so that a floodfill is asked in proportion to the records
     * that it holds. Uniform sources would favor the relays stored on floodfills with small ranges.
     */
    public static List<Contact> selectSources(
            RandomGenerator random, FloodfillTable table, int maxCount, Predicate<Contact> filter) {
        Set<Contact> sources = new LinkedHashSet<>();
        Predicate<Contact> eligible = floodfill -> !sources.contains(floodfill) && filter.test(floodfill);
        for (int count = 0; count < maxCount; count++) {
            List<Contact> replicas =
                    table.getReplicas(new RoutingKey(random.nextLong(), 0)).getMembers();
            sources.addAll(RandomSelection.selectElements(random, replicas, 1, eligible));
        }
        sources.addAll(table.drawContacts(random, maxCount - sources.size(), eligible));
        return List.copyOf(sources);
    }
}
