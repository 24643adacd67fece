package net.redwater.netdb.core.record;

import static net.redwater.netdb.core.record.TestRecords.PARAMETERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import org.junit.jupiter.api.Test;

/**
 * Checks the ranks of formats 1 and 2 (T12). Each line of the resource has a record that release 957d2c6a signed, whether that release kept it as a
 * retirement, and one digit for each record: the sum of 1 for a higher stamp, 2 if it was newer at the last date, and 4 if that record retired its key.
 */
class VersionConversionTest {
    private static final long SKEW_MILLIS = PARAMETERS.maxClockSkewMillis();

    private final CryptoSuite crypto = new StandardCryptoSuite();
    private final List<String[]> lines = new ArrayList<>();
    private final List<SignedRecord> history = new ArrayList<>();
    private final long nowMillis;

    VersionConversionTest() throws IOException {
        try (InputStream input = VersionConversionTest.class.getResourceAsStream("/records-957d2c6a.txt")) {
            new String(input.readAllBytes(), StandardCharsets.US_ASCII)
                    .lines()
                    .forEach(line -> lines.add(line.split(" ", -1)));
        }
        lines.forEach(fields ->
                history.add(SignedRecord.decode(crypto, Base64.getDecoder().decode(fields[0]))));
        nowMillis = history.get(history.size() - 1).getHeader().publishTimeMillis();
    }

    @Test
    void conversionKeepsEveryRelationOfReleasedRecords() {
        assertThat(history).hasSizeGreaterThanOrEqualTo(60);
        for (int index = 0; index < history.size(); index++) {
            SignedRecord record = history.get(index);
            StringBuilder relations = new StringBuilder();
            for (SignedRecord other : history) {
                relations.append((record.getStamp().isNewerThan(other.getStamp()) ? 1 : 0)
                        + (PARAMETERS.isNewer(record, other, nowMillis) ? 2 : 0)
                        + (record.getHeader().isRetiredBy(other.getHeader().rank()) ? 4 : 0));
            }

            assertThat(record.isIntact(crypto)).isTrue();
            assertThat(record.getBytes()).startsWith(record.getHeader().encode());
            assertThat(TermRules.isRetained(record.getHeader().rank(), false)).hasToString(lines.get(index)[1]);
            assertThat(relations).as("relations of record %d", index).hasToString(lines.get(index)[2]);
        }
    }

    @Property(seed = "2", tries = 20_000)
    void conversionKeepsTheOrderOfAdjacentVersions(
            @ForAll @LongRange(min = 1, max = RecordHeader.MAX_INTEGER - 1) long version) {
        for (long lower : new long[] {version, version | ((1 << 21) - 1), (1L << 48) - 1}) {
            assertThat(TermRules.convertVersion(lower)).isLessThan(TermRules.convertVersion(lower + 1));
        }
    }

    @Test
    void firstSequenceOfATermExceedsEveryReleasedVersion() {
        for (SignedRecord record : history) {
            long version = record.getHeader().version();
            assertThat(TermRules.chooseSequence(version, false, nowMillis, SKEW_MILLIS))
                    .as("sequence above a shown record")
                    .isGreaterThan(version);
            assertThat(TermRules.chooseSequence(0, false, nowMillis + SKEW_MILLIS, SKEW_MILLIS))
                    .as("sequence after a lapse")
                    .isBetween(version + 1, RecordHeader.MAX_INTEGER);
        }
    }

    @Test
    void newTermIgnoresTheHugeSequenceOfAStolenKey() {
        assertThat(TermRules.chooseSequence(RecordHeader.MAX_INTEGER, false, nowMillis, SKEW_MILLIS))
                .isEqualTo(TermRules.computeClockSequence(nowMillis));
    }
}
