package net.redwater.netdb.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.SharedRecord.HostEntries;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.wire.Extensions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedRecordTest {
    private static final RecordKey GATEWAY = new RecordKey(1, 2, 3, 4);
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long EXPIRY_MILLIS = NOW_MILLIS + 60_000;

    private final CryptoSuite crypto = new StandardCryptoSuite();
    private final Environment environment =
            new InMemoryNetwork(1, crypto).addHost().getEnvironment();
    private final ServiceIdentity service = ServiceIdentity.derive(crypto, new byte[Identity.SEED_BYTES]);
    private final HostEntries signer = createHost(1, 2);
    private final ServiceRecord record = new ServiceRecord(signer.entryPoints(), Map.of("name", "value"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hostsDecodeTheLabelsAndReadersAllEntryPoints(boolean isPrivate) {
        ServiceRecord own = isPrivate ? record.withAuthorizedClients(List.of()) : record;
        SharedRecord shared = merge(own, List.of(createHost(2, 1), createHost(3, 3)));

        SignedRecord signed = sign(SharedRecordCodec.encode(environment, service, shared));

        assertThat(decodeHosts(service, signed)).containsExactly(signer, createHost(2, 1), createHost(3, 3));
        assertThat(BodyCodec.decode(crypto, service.deriveHostTarget(crypto), signed))
                .isEqualTo(new ServiceRecord(shared.getAllEntryPoints(), record.options()));
    }

    @Test
    void labelOfASoleHostTakesNoByteAndDiffersInEachRecord() {
        SignedRecord first = sign(SharedRecordCodec.encode(environment, service, merge(record, List.of())));
        SignedRecord second = sign(SharedRecordCodec.encode(environment, service, merge(record, List.of())));

        assertThat(first.getBytes()).hasSize(record.getSignedSize());
        assertThat(decodeHosts(service, first)).containsExactly(signer);
        assertThat(Arrays.copyOfRange(first.getBody(), 10, 14))
                .isNotEqualTo(Arrays.copyOfRange(second.getBody(), 10, 14));
    }

    @Test
    void singlePublishAndRecordOfAnEarlierReleaseHaveNoHost() {
        assertThat(decodeHosts(service, sign(BodyCodec.encode(environment, service, record))))
                .isEmpty();
        assertThat(decodeHosts(service, sign(BodyCodec.encrypt(environment, service.address(), record.encode()))))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void truncatedOrExcessiveListOfHostsIsIgnored(int fieldBytes) {
        byte[] salt = Arrays.copyOf(
                SharedRecordCodec.encode(environment, service, merge(record, List.of())), BodyCodec.SALT_BYTES);
        byte[] field = Arrays.copyOf(new byte[] {0, 0, 0, 0, 3}, fieldBytes);
        byte[] plaintext = record.encode(record.entryPoints(), Extensions.NONE.withField(Extensions.HOSTS_TAG, field));

        SignedRecord signed = sign(BodyCodec.encrypt(crypto, service.address(), salt, plaintext));

        assertThat(decodeHosts(service, signed)).isEmpty();
        assertThat(BodyCodec.decode(crypto, service.address(), signed)).isEqualTo(record);
    }

    @Test
    void expiredAndRepeatedEntryPointsAreNotCarried() {
        HostEntries expired = new HostEntries(2, List.of(new EntryPoint(GATEWAY, 7, NOW_MILLIS)));

        assertThat(merge(record, List.of(expired, new HostEntries(3, signer.entryPoints())))
                        .otherHosts())
                .isEmpty();
    }

    @Test
    void mergedRecordFillsButNeverExceedsItsLimits() {
        List<HostEntries> hosts =
                IntStream.range(2, 20).mapToObj(label -> createHost(label, 2)).toList();
        int maxPaddingBytes =
                SignedRecord.MAX_BYTES - new ServiceRecord(signer.entryPoints(), Map.of("padding", "")).getSignedSize();
        for (int freeBytes = 0; freeBytes < 800; freeBytes++) {
            SharedRecord shared = merge(
                    new ServiceRecord(signer.entryPoints(), Map.of("padding", "x".repeat(maxPaddingBytes - freeBytes))),
                    hosts);

            int size =
                    sign(SharedRecordCodec.encode(environment, service, shared)).getBytes().length;

            assertThat(size).isLessThanOrEqualTo(SignedRecord.MAX_BYTES);
            assertThat(shared.record().entryPoints()).isNotEmpty();
            assertThat(shared.getAllEntryPoints().size() == ServiceRecord.MAX_ENTRY_POINTS
                            || size + EntryPoint.BYTES + SharedRecordCodec.getOverheadBytes(1) > SignedRecord.MAX_BYTES)
                    .as("full with %d free bytes", freeBytes)
                    .isTrue();
        }
    }

    private static HostEntries createHost(int label, int entryPointCount) {
        return new HostEntries(
                label,
                IntStream.range(0, entryPointCount)
                        .mapToObj(index -> new EntryPoint(GATEWAY, 100L * label + index, EXPIRY_MILLIS))
                        .toList());
    }

    private SharedRecord merge(ServiceRecord own, List<HostEntries> hosts) {
        return SharedRecord.merge(own, signer.label(), hosts, NOW_MILLIS, SignedRecord.MAX_BYTES);
    }

    private List<HostEntries> decodeHosts(ServiceIdentity key, SignedRecord signed) {
        return SharedRecordCodec.decodeHosts(crypto, key, signed, Long.MAX_VALUE);
    }

    private SignedRecord sign(byte[] body) {
        return SignedRecord.sign(
                crypto, NetworkParameters.createDefault(1), service, new Rank(0, 1, 1, 1), false, NOW_MILLIS, 0, body);
    }
}
