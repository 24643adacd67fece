package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;

/** The counters of one proxy, which are exported with value 0 before its first query. */
record ProxyCounters(Counter batches, Counter answers, Counter refusals) {
    static ProxyCounters registerCounters(Metrics metrics) {
        return new ProxyCounters(
                metrics.getCounter("proxy_batches", "Batches for which this proxy requested attestations."),
                metrics.getCounter("proxy_answers", "Queries that this proxy answered with attestations."),
                metrics.getCounter("proxy_refusals", "Queries that this proxy had no budget or no attestations for."));
    }
}
