package net.redwater.netdb.core.terms;

import java.util.Set;
import net.redwater.netdb.core.record.SharedRecord;
import org.jspecify.annotations.Nullable;

/** T13: the entry points that a record carries for other hosts, and their properties. Each call gives one entry point, named by the call's bit. */
final class ActiveHostsModel {
    private ActiveHostsModel() {}

    /** Returns the entry points of the record that {@code host} signs now for {@code call}. */
    static long computeEntryPoints(Scenario scenario, Set<Rule> rules, ModelState state, Host host, long call) {
        if (!scenario.has(Scenario.Feature.ACTIVE_HOSTS) || host.operation.isWithdrawal()) {
            return 0;
        }
        Header newest = host.newest;
        boolean carriesOtherHosts = rules.contains(Rule.RECORD_CARRIES_THE_OTHER_HOSTS)
                && host.operation != Operation.TAKE_OVER
                && SharedRecord.carriesOtherHosts(
                        hasSameKey(scenario, newest.origin().call(), call)
                                || !rules.contains(Rule.ANOTHER_KEY_CARRIES_NO_HOST),
                        !Operation.keepsRestriction(host.readers, newest.readers())
                                && rules.contains(Rule.WIDENING_CARRIES_NO_HOST));
        boolean isDrained = host.operation == Operation.DRAIN;
        boolean carriesStandby = isDrained && rules.contains(Rule.DRAINED_PRIMARY_CARRIES_THE_STANDBY);
        long liveCalls = 0;
        for (Header header : state.headers) {
            boolean isCarried = carriesStandby || header.origin().operation() != Operation.TAKE_OVER;
            liveCalls |= isCarried && header.isLive(state.now) ? header.origin().call() : 0;
        }
        return (isDrained ? 0 : call)
                | (carriesOtherHosts ? newest.origin().entryPoints() & liveCalls & ~getHostMask(call) : 0);
    }

    static @Nullable Violation findViolation(Scenario scenario, ReplicaModel replicaModel, ModelState state) {
        for (Header source : state.headers) {
            long call = source.origin().call();
            if (source.isClaim() || (source.origin().entryPoints() & call) == 0) {
                continue;
            }
            for (Header record : state.headers) {
                long entryPoints = record.origin().entryPoints();
                if ((entryPoints & call) != 0
                        && !hasSameKey(scenario, call, record.origin().call())) {
                    return Violation.ENTRY_POINT_OF_ANOTHER_KEY;
                }
                if ((entryPoints & call) != 0 && !Operation.keepsRestriction(record.readers(), source.readers())) {
                    return Violation.DISCLOSED_PLAINTEXT;
                }
                // The host's later calls have higher bits.
                if (state.isSaved(source)
                        && !record.isClaim()
                        && source.isLive(record.date())
                        && replicaModel.isNewer(record, source)
                        && (entryPoints & getHostMask(call) & -call) == 0
                        && !isReplaced(scenario, replicaModel, state, source, record)) {
                    return Violation.HIDDEN_HOST;
                }
            }
        }
        return null;
    }

    /** Returns whether a record from {@code saved} up to {@code last} is meant to replace its host. */
    private static boolean isReplaced(
            Scenario scenario, ReplicaModel replicaModel, ModelState state, Header saved, Header last) {
        for (Header header : state.headers) {
            Header.Origin origin = header.origin();
            if (!header.isClaim()
                    && !replicaModel.isNewer(saved, header)
                    && !replicaModel.isNewer(header, last)
                    && (origin.operation().isWithdrawal()
                            || (!header.isSame(saved) && isReplacedByRole(saved.origin(), origin))
                            || (origin.wideningCall() != 0 && !header.isSame(saved))
                            || !hasSameKey(
                                    scenario, origin.call(), saved.origin().call()))) {
                return true;
            }
        }
        return false;
    }

    /** A primary without entry points replaces only its own. Any other primary replaces a standby, and a standby every host. */
    private static boolean isReplacedByRole(Header.Origin saved, Header.Origin later) {
        return later.operation() == Operation.DRAIN
                ? getHostIndex(later.call()) == getHostIndex(saved.call())
                : later.operation() == Operation.TAKE_OVER || saved.operation() == Operation.TAKE_OVER;
    }

    private static boolean hasSameKey(Scenario scenario, long call, long otherCall) {
        return call != 0
                && scenario.hosts.get(getHostIndex(call)).generation()
                        == scenario.hosts.get(getHostIndex(otherCall)).generation();
    }

    private static int getHostIndex(long call) {
        return Long.numberOfTrailingZeros(call) / HostModel.CALL_BITS_PER_HOST;
    }

    private static long getHostMask(long call) {
        return ((1L << HostModel.CALL_BITS_PER_HOST) - 1) << (getHostIndex(call) * HostModel.CALL_BITS_PER_HOST);
    }
}
