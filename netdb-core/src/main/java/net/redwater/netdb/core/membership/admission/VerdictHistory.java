package net.redwater.netdb.core.membership.admission;

import org.jspecify.annotations.Nullable;

/** Diagnoses why this router is not admitted. It outlasts an {@link Announcer}, which is replaced whenever the activation is postponed. */
final class VerdictHistory {
    /** 30 to 80 s of announcements, in which gossip takes an admitted one to every floodfill. */
    private static final int MAX_UNADMITTED_PROBE_COUNT = 8;

    /** Members that return or move together get a few refusals each. */
    private static final int MAX_REFUSAL_COUNT = 5;

    private int probeCount;
    private int prefixRefusalCount;
    private int deferralCount;
    private boolean evicted;

    void addVerdict(AdmissionVerdict verdict) {
        evicted = verdict == AdmissionVerdict.EVICTED || (evicted && verdict == AdmissionVerdict.BUSY);
        switch (verdict) {
            case ADMITTED -> clear();
            case PROBING -> {
                probeCount++;
                prefixRefusalCount = 0;
                deferralCount = 0;
            }
            case PREFIX_FULL -> prefixRefusalCount++;
            case DEFERRED -> deferralCount++;
            case BUSY, UNKNOWN_AGE, INVALID, EVICTED -> {}
        }
    }

    void clear() {
        evicted = false;
        probeCount = 0;
        prefixRefusalCount = 0;
        deferralCount = 0;
    }

    /** Returns whether the floodfills keep probing the announced endpoint, and never get an answer from there. */
    boolean isUnreachable() {
        return probeCount >= MAX_UNADMITTED_PROBE_COUNT;
    }

    /** Returns the limit for which the floodfills keep refusing this router, as a sentence for the operator. */
    @Nullable
    String findRefusalReason() {
        if (evicted) {
            return "Floodfills have evicted this router, because it did not serve their audits. Check its load and its firewall. It starts a new probation after an hour.";
        }
        if (prefixRefusalCount >= MAX_REFUSAL_COUNT) {
            return "Floodfills do not admit this router, because its address prefix (IPv4 /16, IPv6 /32) has too many floodfills or candidates. It keeps retrying.";
        }
        return deferralCount >= MAX_REFUSAL_COUNT
                ? "Floodfills defer this router's admission, because more volunteers apply than the network admits per slot. It keeps retrying."
                : null;
    }
}
