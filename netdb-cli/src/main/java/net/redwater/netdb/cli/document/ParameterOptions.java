package net.redwater.netdb.cli.document;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import net.redwater.netdb.core.document.ChangeGuard;
import net.redwater.netdb.core.document.ChangeSchedule;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixin with a change of the network's parameters. */
final class ParameterOptions {
    private static final Duration DEFAULT_SIGNING_TIME = Duration.ofDays(1);

    @Option(names = "--probation", paramLabel = "DURATION", description = "Change how long a new floodfill waits.")
    private @Nullable Duration probation;

    @Option(
            names = "--service-lifetime",
            paramLabel = "DURATION",
            description = "Change how long a service record lives.")
    private @Nullable Duration serviceLifetime;

    @Option(
            names = "--router-lifetime",
            paramLabel = "DURATION",
            description = "Change how long a router record lives.")
    private @Nullable Duration routerLifetime;

    @Option(names = "--rotation-period", paramLabel = "DURATION", description = "Change how often routing keys change.")
    private @Nullable Duration rotationPeriod;

    @Option(
            names = "--rotation-spread",
            paramLabel = "DURATION",
            description = "Change over how long they do. Default: the same share of the period as before.")
    private @Nullable Duration rotationSpread;

    @Option(
            names = "--submit-within",
            paramLabel = "DURATION",
            description =
                    "How long signing may take. Changed parameters take effect as soon after that as is safe. Default: 1d.")
    private @Nullable Duration signingTime;

    /** Returns {@code changes} and the one that the options describe, if any. */
    List<ParameterChange> appendChange(NetworkSource.State state, List<ParameterChange> changes, long nowMillis) {
        if (Stream.of(probation, serviceLifetime, routerLifetime, rotationPeriod, rotationSpread)
                .allMatch(Objects::isNull)) {
            if (signingTime != null) {
                throw new IllegalArgumentException(
                        "--submit-within applies only to a change of parameters; other documents never expire");
            }
            return changes;
        }
        NetworkParameters parameters = state.network().parameters();
        ParameterChange previous = getLatestValues(state.network(), changes);
        long dueMillis = nowMillis
                + Objects.requireNonNullElse(signingTime, DEFAULT_SIGNING_TIME).toMillis()
                + ChangeGuard.getSubmissionMarginMillis(state.floodfillCount());
        long effectiveMillis = new ChangeSchedule(parameters, changes).findEarliestEffectiveMillis(dueMillis);
        long periodMillis = toMillis(rotationPeriod, previous.rotationPeriodMillis());
        ParameterChange change = new ParameterChange(
                (effectiveMillis / 1000 + 1) * 1000,
                toMillis(probation, previous.probationMillis()),
                toMillis(serviceLifetime, previous.serviceLifetimeMillis()),
                toMillis(routerLifetime, previous.routerLifetimeMillis()),
                periodMillis,
                toMillis(
                        rotationSpread,
                        Math.round((double) previous.rotationSpreadMillis()
                                / previous.rotationPeriodMillis()
                                * periodMillis)));
        return Stream.concat(changes.stream(), Stream.of(change)).toList();
    }

    /** Returns the values that hold after {@code changes}. */
    static ParameterChange getLatestValues(NetworkDefinition network, List<ParameterChange> changes) {
        if (!changes.isEmpty()) {
            return changes.get(changes.size() - 1);
        }
        NetworkParameters parameters = network.parameters();
        EpochSchedule.Periodic rotation = (EpochSchedule.Periodic) network.epochSchedule();
        return new ParameterChange(
                0,
                parameters.probationMillis(),
                parameters.serviceLifetimeMillis(),
                parameters.routerLifetimeMillis(),
                rotation.periodMillis(),
                rotation.spreadMillis());
    }

    private static long toMillis(@Nullable Duration duration, long defaultMillis) {
        return duration == null ? defaultMillis : duration.toMillis();
    }
}
