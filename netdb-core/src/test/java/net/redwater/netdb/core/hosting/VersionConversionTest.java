package net.redwater.netdb.core.hosting;

import static net.redwater.netdb.core.record.TestRecords.DAY_MILLIS;
import static net.redwater.netdb.core.record.TestRecords.PARAMETERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.redwater.netdb.core.client.DelegationMemory;
import net.redwater.netdb.core.client.VersionMemory;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionTerms;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.terms.Rank;
import net.redwater.netdb.core.terms.TermRules;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

/** Checks the conversion of versions to ranks (journal/claimed-terms.md, T12) against the code that signs and compares them. */
class VersionConversionTest {
    private static final long SKEW_MILLIS = PARAMETERS.maxClockSkewMillis();
    private static final long NOW_MILLIS = 20_000 * DAY_MILLIS;

    private final TestRecords records = new TestRecords("service");

    @Property(seed = "1", tries = 60)
    void conversionKeepsEveryRelationOfSignedRecords(@ForAll long seed) {
        List<SignedRecord> history = signHistory(new SplittableRandom(seed));

        for (SignedRecord record : history) {
            RecordHeader header = record.getHeader();
            Rank rank = TermRules.convertVersion(header.version());
            assertThat(rank.generation() > 0)
                    .as("whether version %d is kept as a retirement", header.version())
                    .isEqualTo(Delegation.isDelegatedVersion(header.version()));
            history.forEach(other -> assertSameRelations(header, other));
        }
    }

    @Property(seed = "2", tries = 20_000)
    void conversionKeepsTheOrderOfAdjacentVersions(
            @ForAll @LongRange(min = 1, max = RecordHeader.MAX_INTEGER - 1) long version) {
        for (long lower : new long[] {version, Delegation.getRangeEnd(version), Delegation.MIN_DELEGATED_VERSION - 1}) {
            assertThat(TermRules.convertVersion(lower)).isLessThan(TermRules.convertVersion(lower + 1));
        }
    }

    @Property(seed = "3", tries = 20)
    void firstSequenceOfATermExceedsEveryEarlierVersion(@ForAll long seed) {
        List<SignedRecord> history = signHistory(new SplittableRandom(seed));
        long nowMillis = history.get(history.size() - 1).getHeader().publishTimeMillis();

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
        assertThat(TermRules.chooseSequence(RecordHeader.MAX_INTEGER, false, NOW_MILLIS, SKEW_MILLIS))
                .isEqualTo(Delegation.getRevokingVersion(NOW_MILLIS - 1000));
    }

    private static void assertSameRelations(RecordHeader header, SignedRecord otherRecord) {
        RecordHeader other = otherRecord.getHeader();
        Rank rank = TermRules.convertVersion(header.version());
        Rank otherRank = TermRules.convertVersion(other.version());
        String pair = "versions " + header.version() + " and " + other.version();
        assertThat(rank.compareTo(otherRank)).as(pair).isEqualTo(Long.compare(header.version(), other.version()));

        // The earliest time at which a reader accepts the record.
        long wallTimeMillis = header.publishTimeMillis() - SKEW_MILLIS;
        Delegation delegation = header.delegation();
        long resumeMillis = other.getLatestExpiryMillis() + SKEW_MILLIS;
        assertThat(TermRules.isResumedAfter(
                        rank, header.publishTimeMillis(), delegation == null, otherRank, resumeMillis))
                .as("resumption of " + pair)
                .isEqualTo(VersionTerms.of(header).isResumedAfter(VersionTerms.of(other), wallTimeMillis, SKEW_MILLIS));
        if (delegation != null) {
            assertThat(rank.generation()).isEqualTo(delegation.issuedAtSeconds());
            assertThat(TermRules.isRetired(rank.generation(), otherRank))
                    .as("retirement of " + pair)
                    .isEqualTo(header.isRetiredBy(other.version()));
            long rememberedVersion = DelegationMemory.computeMinVersion(otherRecord);
            assertThat(TermRules.isRetired(rank.generation(), TermRules.convertVersion(rememberedVersion)))
                    .as("remembered retirement of " + pair)
                    .isEqualTo(header.isRetiredBy(rememberedVersion));
        }
    }

    /** Returns renewals, changes of readers, tie-breakers and withdrawals by the master key and by delegations, with lapses. */
    private List<SignedRecord> signHistory(SplittableRandom random) {
        InMemoryNetwork network = new InMemoryNetwork(random.nextLong(), records.crypto);
        List<SignedRecord> history = new ArrayList<>();
        ServiceIdentity delegate = records.service;
        byte[] body = {1};
        while (history.size() < 40) {
            network.getScheduler()
                    .advanceTime(random.nextBoolean() ? random.nextLong(2000) : random.nextLong(2_000_000));
            Environment environment = network.addHost().getEnvironment();
            long nowMillis = environment.clock().getWallTimeMillis();
            if (random.nextInt(6) == 0) {
                delegate = records.delegate(nowMillis, random.nextLong(DAY_MILLIS, 365 * DAY_MILLIS));
            }
            RecordSigner signer = new RecordSigner(
                    environment,
                    PARAMETERS,
                    random.nextBoolean() ? records.service : delegate,
                    new VersionMemory(environment, PARAMETERS));
            if (!history.isEmpty() && random.nextInt(3) > 0) {
                SignedRecord shown = history.get(random.nextInt(history.size()));
                if (signer.findVersionRejection(shown.getHeader().version()) == null) {
                    signer.handleObservedRecord(shown);
                }
            }
            history.add(
                    random.nextInt(5) == 0
                            ? signer.signWithdrawal(
                                    new byte[0], environment.clock().getRunningMillis())
                            : signer.signRecord(body, random.nextBoolean()));
            if (random.nextInt(4) == 0) {
                history.add(signer.signTieBreaker(body));
            }
        }
        return history;
    }
}
