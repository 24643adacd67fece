package net.redwater.netdb.cli.router;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixin with the parameters of a new network. The less common ones can be edited in the network file. */
public final class NetworkOptions {
    /** A tunnel's origin and its relays. */
    public static final int MIN_ROUTER_COUNT = 1 + TunnelLimits.RELAY_COUNT;

    @Option(
            names = "--probation",
            paramLabel = "DURATION",
            description = "How long a new floodfill waits before it holds records. Default: 24h.")
    private @Nullable Duration probation;

    @Option(
            names = "--service-lifetime",
            paramLabel = "DURATION",
            description = "How long a service record lives. Default: 11m.")
    private @Nullable Duration serviceLifetime;

    /** Defines a network with a random ID. Earlier {@code founders} are more senior, and all are seeds. */
    public NetworkDefinition createNetwork(List<Contact> founders, boolean addressPrefixRules) {
        NetworkParameters defaults = NetworkParameters.createDefault(new SecureRandom().nextLong());
        NetworkParameters parameters = new NetworkParameters(
                defaults.networkId(),
                probation == null ? defaults.probationMillis() : probation.toMillis(),
                serviceLifetime == null ? defaults.serviceLifetimeMillis() : serviceLifetime.toMillis(),
                defaults.routerLifetimeMillis(),
                defaults.maxClockSkewMillis(),
                addressPrefixRules);
        // Backdated, so that a router with a slow clock cannot opt in before the founders.
        long firstOptInMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
        List<Floodfill> floodfills = IntStream.range(0, founders.size())
                .mapToObj(index -> new Floodfill(founders.get(index), firstOptInMillis + index))
                .toList();
        return new NetworkDefinition(parameters, EpochSchedule.DEFAULT, floodfills, founders);
    }

    /** Returns whether {@code parameters} has the value of every option that was given. */
    public boolean matchesParameters(NetworkParameters parameters) {
        return (probation == null || probation.toMillis() == parameters.probationMillis())
                && (serviceLifetime == null || serviceLifetime.toMillis() == parameters.serviceLifetimeMillis());
    }
}
