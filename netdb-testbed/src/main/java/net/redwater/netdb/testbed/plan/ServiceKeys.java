package net.redwater.netdb.testbed.plan;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.router.toml.Durations;
import net.redwater.netdb.testbed.scenario.LoadSettings;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;
import org.jspecify.annotations.Nullable;

/** Decides which services of a run publish with which delegated key, and which admit only authorized clients. */
public final class ServiceKeys {
    /** Longer than any run. */
    private static final Duration DELEGATION_VALIDITY = Duration.ofDays(36);

    private static final Instant ISSUED_AT =
            Instant.ofEpochMilli(Plan.START_MILLIS).minusSeconds(3600);

    /** The one key of all readers. */
    private static final ClientKey READER_KEY = ClientKey.of(new byte[CryptoSuite.KEY_BYTES]);

    private final LoadSettings load;
    private final List<ScenarioEvent.Delegate> delegateEvents;
    private final Identities identities;
    private final List<ClientPublicKey> authorizedClients;

    /** @throws IllegalArgumentException if a {@code retired_key} event has no earlier {@code delegate} event */
    ServiceKeys(Scenario scenario, Identities identities) {
        load = scenario.load();
        delegateEvents = scenario.getEvents(ScenarioEvent.Delegate.class);
        this.identities = identities;
        authorizedClients = List.of(identities.applyCrypto(READER_KEY::derivePublicKey));
        for (ScenarioEvent.RetiredKey event : scenario.getEvents(ScenarioEvent.RetiredKey.class)) {
            long millis = event.interval().fromMillis();
            if (countDelegateEvents(event.targetRank() - 1, millis) == 0) {
                throw new IllegalArgumentException(
                        "target of the retired_key event at " + Durations.formatMillis(millis) + " is "
                                + event.targetRank() + ", expected a target of an earlier delegate event");
            }
        }
    }

    /** Returns whether a later delegation signed {@code rank} than {@code otherRank}. No master key of a run has a generation. */
    public static boolean isLaterDelegation(Rank rank, Rank otherRank) {
        return otherRank.generation() > 0 && rank.generation() > otherRank.generation();
    }

    /** Returns the key with which a service starts. */
    public ServiceIdentity deriveHostKey(int serviceIndex) {
        return isDelegated(serviceIndex)
                ? deriveDelegatedKey(serviceIndex, ISSUED_AT)
                : identities.deriveService(serviceIndex);
    }

    /** Returns a service's key after {@code eventCount} delegate events, whose times count from {@code measuredStartMicros}. */
    public ServiceIdentity deriveHostKey(int serviceIndex, int eventCount, long measuredStartMicros) {
        return eventCount == 0
                ? deriveHostKey(serviceIndex)
                : deriveDelegatedKey(
                        serviceIndex,
                        Instant.ofEpochMilli(measuredStartMicros / 1000
                                + getDelegateTimes(serviceIndex).get(eventCount - 1)));
    }

    /** Returns the scenario times, in order, at which a service moves to a new delegation. */
    public List<Long> getDelegateTimes(int serviceIndex) {
        return delegateEvents.stream()
                .filter(event -> event.targetRanks().contains(serviceIndex + 1))
                .map(event -> event.interval().fromMillis())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns how often a service has moved to a new delegation by the scenario time {@code millis}. */
    public int countDelegateEvents(int serviceIndex, long millis) {
        return (int) getDelegateTimes(serviceIndex).stream()
                .filter(eventMillis -> eventMillis <= millis)
                .count();
    }

    public boolean isDelegated(int serviceIndex) {
        return isSelected(identities.getServiceAddress(serviceIndex).secretHigh(), load.delegatedPercent())
                || !getDelegateTimes(serviceIndex).isEmpty();
    }

    /** Returns null if the service admits everyone. */
    public @Nullable List<ClientPublicKey> findAuthorizedClients(int serviceIndex) {
        return isSelected(identities.getServiceAddress(serviceIndex).secretLow(), load.authorizedPercent())
                ? authorizedClients
                : null;
    }

    public LookupTarget getLookupTarget(int serviceIndex) {
        ServiceAddress address = identities.getServiceAddress(serviceIndex);
        return findAuthorizedClients(serviceIndex) == null ? address : new AuthorizedAddress(address, READER_KEY);
    }

    private ServiceIdentity deriveDelegatedKey(int serviceIndex, Instant issuedAt) {
        ServiceIdentity master = identities.deriveService(serviceIndex);
        Instant expiresAt = issuedAt.plus(DELEGATION_VALIDITY);
        return identities.applyCrypto(crypto -> master.delegate(crypto, issuedAt, expiresAt));
    }

    /** Uses bits of the address instead of a random stream, so that the choice shifts no other draw of the run. */
    private static boolean isSelected(long randomBits, double percent) {
        return Math.floorMod(randomBits, 1_000_000) < percent * 10_000;
    }
}
