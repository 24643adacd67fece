package net.redwater.netdb.testbed.scenario;

/** The {@code [load]} table. */
public record LoadSettings(
        double lookupsPerSecond,
        double zipfExponent,
        double routerLookupPercent,
        double missingKeyPercent,
        long republishIntervalMillis,
        double earlyRepublishPercent,
        Range recordBytes) {
    public long getServiceLifetimeMillis() {
        return republishIntervalMillis * 11 / 10;
    }
}
