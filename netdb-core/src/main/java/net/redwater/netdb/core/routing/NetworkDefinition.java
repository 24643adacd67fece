package net.redwater.netdb.core.routing;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/**
 * The content of a network file.
 *
 * @param founders the floodfills that need no probation
 * @param seeds the floodfills from which a new router gets its first table
 * @param recovery null unless the operators have declared floodfills lost
 * @param operators the keys that sign the first network document, or null if the network has none
 * @param documents the signed documents from those keys to the latest known one, in base64
 */
public record NetworkDefinition(
        NetworkParameters parameters,
        EpochSchedule epochSchedule,
        List<Floodfill> founders,
        List<Contact> seeds,
        @Nullable NetworkRecovery recovery,
        @Nullable Operators operators,
        List<String> documents) {
    public NetworkDefinition {
        documents = List.copyOf(documents);
        founders = List.copyOf(founders);
        seeds = List.copyOf(seeds);
    }

    public NetworkDefinition(
            NetworkParameters parameters, EpochSchedule epochSchedule, List<Floodfill> founders, List<Contact> seeds) {
        this(parameters, epochSchedule, founders, seeds, null);
    }

    public NetworkDefinition(
            NetworkParameters parameters,
            EpochSchedule epochSchedule,
            List<Floodfill> founders,
            List<Contact> seeds,
            @Nullable NetworkRecovery recovery) {
        this(parameters, epochSchedule, founders, seeds, recovery, null, List.of());
    }

    /** Returns whether {@code seed} has an IPv6 address in an IPv4 network, and so is only a bridge. */
    public boolean isBridgeSeed(Contact seed) {
        return !seed.endpoint().isIpv4()
                && !founders.isEmpty()
                && founders.get(0).contact().endpoint().isIpv4();
    }

    /** Returns the seeds of the founders' IP version, or the founders if there are only bridges. */
    public List<Contact> getDirectSeeds() {
        List<Contact> directSeeds =
                seeds.stream().filter(seed -> !isBridgeSeed(seed)).toList();
        return directSeeds.isEmpty() && !seeds.isEmpty()
                ? founders.stream().map(Floodfill::contact).toList()
                : directSeeds;
    }

    public NetworkDefinition withSeeds(List<Contact> newSeeds) {
        return new NetworkDefinition(parameters, epochSchedule, founders, newSeeds, recovery, operators, documents);
    }

    public NetworkDefinition withRecovery(@Nullable NetworkRecovery newRecovery) {
        return new NetworkDefinition(parameters, epochSchedule, founders, seeds, newRecovery, operators, documents);
    }

    public NetworkDefinition withOperators(@Nullable Operators newOperators) {
        return new NetworkDefinition(parameters, epochSchedule, founders, seeds, recovery, newOperators, documents);
    }

    public NetworkDefinition withDocuments(List<String> newDocuments) {
        return new NetworkDefinition(parameters, epochSchedule, founders, seeds, recovery, operators, newDocuments);
    }

    /** Returns a view whose parameters and epochs follow {@code changes}, at the time of {@code wallClock}. */
    public NetworkDefinition withChanges(Supplier<List<ParameterChange>> changes, LongSupplier wallClock) {
        return new NetworkDefinition(
                parameters.withChanges(changes, wallClock),
                new ChangingEpochSchedule(EpochSchedule.getInitial(epochSchedule), changes),
                founders,
                seeds,
                recovery,
                operators,
                documents);
    }

    public RoutingKey getRoutingKey(CryptoSuite crypto, RecordKey key, long epoch) {
        return RoutingKey.derive(crypto, parameters.networkId(), key, epoch);
    }

    /** Returns the key under which replicas store {@code record}, which may be a claim. */
    public RoutingKey getRoutingKey(CryptoSuite crypto, SignedRecord record, long epoch) {
        RoutingKey routingKey = getRoutingKey(crypto, record.getKey(), epoch);
        return record.isClaim() ? routingKey.toggleClaimBit() : routingKey;
    }

    /** Returns the routing key under which a reader asks for {@code key} when its clock shows {@code wallTimeMillis}. */
    public RoutingKey getRoutingKeyAt(CryptoSuite crypto, RecordKey key, long wallTimeMillis) {
        return getRoutingKey(crypto, key, epochSchedule.getEpoch(key, wallTimeMillis));
    }

    /** Returns the routing key of every epoch in which a reader may need {@code record} (R3), or a claim may meet a fence (T8), oldest first. */
    public List<RoutingKey> getRoutingKeys(CryptoSuite crypto, SignedRecord record) {
        return getRoutingKeys(crypto, record, parameters.getLatestExpiryMillis(record.getHeader()));
    }

    /** Returns the routing keys that {@code record} would have if it were live until {@code expiresAtMillis}. */
    public List<RoutingKey> getRoutingKeys(CryptoSuite crypto, SignedRecord record, long expiresAtMillis) {
        RecordHeader header = record.getHeader();
        // A version may inherit a publish time that is one skew ahead of its signer, and a reader may be another
        // behind.
        long startMillis = header.publishTimeMillis()
                - (record.isClaim()
                        ? parameters.computeFenceRetentionMillis(expiresAtMillis - header.publishTimeMillis())
                        : 2 * parameters.maxClockSkewMillis());
        long endMillis = expiresAtMillis + parameters.maxClockSkewMillis();
        return LongStream.rangeClosed(
                        epochSchedule.getEpoch(record.getKey(), startMillis),
                        epochSchedule.getEpoch(record.getKey(), endMillis))
                .mapToObj(epoch -> getRoutingKey(crypto, record, epoch))
                .toList();
    }
}
