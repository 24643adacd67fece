package net.redwater.netdb.core.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFormatTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    private final TestRecords records = new TestRecords("service");
    private final ServiceAddress address = records.service.address();
    private final RecordValidator validator = new RecordValidator(
            records.crypto,
            new Clock() {
                @Override
                public long getWallTimeMillis() {
                    return NOW_MILLIS;
                }

                @Override
                public long getMonotonicMillis() {
                    return 0;
                }
            },
            TestRecords.PARAMETERS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesEverySingleBitChangeOfARecord(boolean delegated) throws InvalidRecordException {
        SignedRecord record = delegated
                ? records.signDelegated(records.delegate(NOW_MILLIS, TestRecords.DAY_MILLIS), 0, NOW_MILLIS)
                : records.signAt(NOW_MILLIS);
        assertThat(validator.validateLive(record.getBytes()).getStamp()).isEqualTo(record.getStamp());
        for (int bitIndex = 0; bitIndex < record.getBytes().length * Byte.SIZE; bitIndex++) {
            byte[] bytes = record.getBytes().clone();
            bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> validator.validateLive(bytes)).isInstanceOf(InvalidRecordException.class);
        }
    }

    @Property(seed = "1")
    void refusesArbitraryBytes(@ForAll @Size(max = 300) byte[] bytes) {
        assertThatThrownBy(() -> validator.validateAuthentic(bytes)).isInstanceOf(InvalidRecordException.class);
    }

    @Test
    void addressIgnoresCaseAndSurroundingSpace() {
        assertThat(address.toString()).startsWith("rwsa");
        assertThat(LookupTarget.parse(" \t" + address.toString().toUpperCase(Locale.ROOT) + "\r\n"))
                .isEqualTo(address);
    }

    @Test
    void everyMistypedCharacterFailsTheChecksum() {
        for (int index = 0; index < address.toString().length(); index++) {
            StringBuilder text = new StringBuilder(address.toString());
            text.setCharAt(index, text.charAt(index) == 'b' ? 'c' : 'b');
            assertThatThrownBy(() -> LookupTarget.parse(text.toString())).hasMessageContaining("checksum");
        }
    }

    @Property(seed = "2")
    void refusesArbitraryTextAsTarget(@ForAll String text) {
        assertThatThrownBy(() -> LookupTarget.parse(text)).isInstanceOf(IllegalArgumentException.class);
    }

    @Property(seed = "3", tries = 200)
    void serviceRecordRoundTrips(
            @ForAll @IntRange(max = 16) int entryPointCount, @ForAll @Size(max = 8) Map<Integer, Long> values) {
        Map<String, String> options = new HashMap<>();
        values.forEach((name, value) -> options.put("ключ" + name, "值" + value));
        ServiceRecord body = new ServiceRecord(
                Collections.nCopies(entryPointCount, new EntryPoint(address.key(), 0xffffffffL, 9)), options);
        assertThat(ServiceRecord.decode(body.encode(), 0)).isEqualTo(body);
    }

    @Test
    void sizeLimitIsExact() {
        int freeBytes = SignedRecord.MAX_BYTES - new ServiceRecord(List.of(), Map.of("p", "")).getSignedSize();
        assertThat(new ServiceRecord(List.of(), Map.of("p", "x".repeat(freeBytes))).getSignedSize())
                .isEqualTo(4110);
        assertThatThrownBy(() -> new ServiceRecord(List.of(), Map.of("p", "x".repeat(freeBytes + 1))))
                .hasMessage("record would have 4111 bytes, expected at most 4110");
    }

    @Test
    void delegatedKeyRoundTripsWithoutTheMasterSeedAndCannotDelegate() {
        ServiceIdentity host = ServiceIdentity.decode(
                records.crypto,
                records.delegate(NOW_MILLIS, TestRecords.DAY_MILLIS).encode());
        assertThat(host.address()).isEqualTo(address);
        assertThat(HexFormat.of().formatHex(host.encode()))
                .doesNotContain(
                        HexFormat.of().formatHex(records.service.seed()),
                        HexFormat.of()
                                .formatHex(records.service.signingKeyPair().seed()));
        assertThatThrownBy(() -> host.delegate(records.crypto, Instant.ofEpochSecond(1), Instant.ofEpochSecond(2)))
                .hasMessageContaining("master key");
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "true, 0", "true, 9007199254740991"})
    void refusesEverySingleBitChangeOfAHeaderWithATerm(boolean delegated, long sequence) throws InvalidRecordException {
        ServiceIdentity key = delegated ? records.delegate(NOW_MILLIS, TestRecords.DAY_MILLIS) : records.service;
        Rank rank = new Rank(delegated ? NOW_MILLIS / 1000 : 0, Rank.MAX_TERM_NUMBER, Rank.MAX_NONCE, sequence);
        SignedRecord record = records.signRank(key, rank, NOW_MILLIS);
        ByteWriter writer = new ByteWriter();
        record.getStamp().write(writer);

        assertThat(validator.validateLive(record.getBytes()).getHeader().rank()).isEqualTo(rank);
        assertThat(VersionStamp.read(new ByteReader(writer.toByteArray()))).isEqualTo(record.getStamp());
        for (int bitIndex = 0; bitIndex < record.getBytes().length * Byte.SIZE; bitIndex++) {
            byte[] bytes = record.getBytes().clone();
            bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> validator.validateLive(bytes)).isInstanceOf(InvalidRecordException.class);
        }
    }

    @Test
    void claimIsNoRecordForAReader() {
        SignedRecord claim = records.signRank(records.service, new Rank(0, 1, 0, 0), NOW_MILLIS);

        assertThatThrownBy(() -> validator.validateAuthentic(claim.getBytes()))
                .isInstanceOf(InvalidRecordException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void delegatedKeySignsOnlyInItsGeneration(int offset) {
        SignedRecord record = records.signRank(
                records.delegate(NOW_MILLIS, TestRecords.DAY_MILLIS),
                new Rank(NOW_MILLIS / 1000 + offset, 1, 0, 1),
                NOW_MILLIS);

        assertThatThrownBy(() -> validator.validateLive(record.getBytes()))
                .isInstanceOfSatisfying(
                        InvalidRecordException.class,
                        exception ->
                                assertThat(exception.getReason()).isEqualTo(RejectionReason.VERSION_NOT_DELEGATED));
    }

    @Test
    void privateFlagRoundTripsAndIsInherited() {
        ServiceIdentity master = ServiceIdentity.decode(
                records.crypto, records.service.withPrivateFlag().encode());
        ServiceIdentity host = ServiceIdentity.decode(
                records.crypto,
                master.delegate(records.crypto, Instant.ofEpochSecond(1), Instant.ofEpochSecond(2))
                        .encode());

        assertThat(List.of(master, host))
                .allMatch(ServiceIdentity::isPrivate)
                .allMatch(key -> key.address().equals(address));
    }

    @Test
    void clientKeysHaveDistinctPrefixesAndParseAsPartOfATarget() {
        ClientKey key = ClientKey.of(records.crypto.hash());
        AuthorizedAddress target = new AuthorizedAddress(address, key);
        assertThat(key.text()).startsWith("rwcs");
        assertThat(key.derivePublicKey(records.crypto).text()).startsWith("rwcp");
        assertThat(LookupTarget.parse(" " + target.toSecretText().toUpperCase(Locale.ROOT) + "\n"))
                .isEqualTo(target);
        assertThatThrownBy(() -> new ClientPublicKey(key.text()))
                .hasMessageContaining("rwcp")
                .message()
                .doesNotContain(key.text());
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 2000", "63999, 64000", "64000, 128000", "9000000000000000, 1099511627776000"})
    void rewindIsRoundedUpAndTakesNoSpace(long rewindMillis, long expectedMillis) {
        TestRecords signer = new TestRecords("service");
        SignedRecord record = SignedRecord.sign(
                signer.crypto,
                TestRecords.PARAMETERS,
                signer.service,
                TermRules.convertVersion(1),
                false,
                1,
                rewindMillis,
                new byte[0]);

        assertThat(record.isIntact(signer.crypto)).isTrue();
        assertThat(record.getHeader().getRewindMillis()).isEqualTo(expectedMillis);
        assertThat(record.getBytes()).hasSize(SignedRecord.OVERHEAD_BYTES);
    }
}
