package net.redwater.netdb.core.terms;

import java.util.Arrays;

/** The state of one service's hosts and replicas, and the history that the properties need. */
final class ModelState {
    /** The tables in which publishers count a save (R8). */
    enum TablePhase {
        PREVIOUS,
        BOTH,
        NEXT
    }

    Replica[] replicas;
    Host[] hosts;

    /** Everything that was ever signed. The array is never modified. */
    Header[] headers = {};

    long endedCalls;
    long savedCalls;

    /** The calls that have signed in a resumed term. */
    long resumedCalls;

    int now;
    int callCount;
    int lossCount;
    boolean hasRestoredHost;
    TablePhase tablePhase = TablePhase.PREVIOUS;

    /** Whether a call that an earlier save must reject has sent a claim that retires the key of that save. */
    boolean hasRejectedCallRetiredKey;

    ModelState(Replica[] replicas, Host[] hosts) {
        this.replicas = replicas;
        this.hosts = hosts;
    }

    /** The copy shares the hosts until {@link #editHost} replaces one. */
    ModelState copy() {
        ModelState copy = new ModelState(replicas.clone(), hosts.clone());
        copy.headers = headers;
        copy.endedCalls = endedCalls;
        copy.savedCalls = savedCalls;
        copy.resumedCalls = resumedCalls;
        copy.now = now;
        copy.callCount = callCount;
        copy.lossCount = lossCount;
        copy.hasRestoredHost = hasRestoredHost;
        copy.tablePhase = tablePhase;
        copy.hasRejectedCallRetiredKey = hasRejectedCallRetiredKey;
        return copy;
    }

    Host editHost(int hostIndex) {
        hosts[hostIndex] = hosts[hostIndex].copy();
        return hosts[hostIndex];
    }

    void addHeader(Header header) {
        headers = Arrays.copyOf(headers, headers.length + 1);
        headers[headers.length - 1] = header;
    }

    boolean isSaved(Header header) {
        return !header.isClaim() && (savedCalls & header.origin().call()) != 0;
    }

    boolean isIdle() {
        for (Host host : hosts) {
            if (host.phase != Host.Phase.IDLE) {
                return false;
            }
        }
        return true;
    }

    int getReadyMask() {
        int mask = 0;
        for (int index = 0; index < replicas.length; index++) {
            mask |= replicas[index].isReady() ? 1 << index : 0;
        }
        return mask;
    }

    /** Returns the highest term number that a clock has given so far. */
    long getMaxClockTermNumber() {
        long termNumber = 0;
        for (Header header : headers) {
            if (!header.origin().operation().isTheft()) {
                termNumber = Math.max(termNumber, header.rank().termNumber());
            }
        }
        return termNumber;
    }

    /** Is equal for states that differ only by an exchange of symmetric replicas, or by the order of {@link #headers}. */
    @SuppressWarnings("EnumOrdinal") // Fingerprints are not stored.
    long computeFingerprint(Scenario scenario, long[] symmetryClasses) {
        long sum = 0;
        for (Header header : headers) {
            sum += header.fingerprint();
        }
        for (int index = 0; index < replicas.length; index++) {
            int replyBits = 0;
            for (Host host : hosts) {
                replyBits =
                        replyBits << 2 | (host.repairedReplyMask >>> index & 1) << 1 | (host.replyMask >>> index & 1);
            }
            sum += Fingerprints.combine(replicas[index].computeFingerprint(), symmetryClasses[index] << 8 | replyBits);
        }
        for (int index = 0; index < hosts.length; index++) {
            sum = Fingerprints.combine(sum, hosts[index].computeFingerprint(canCall(scenario, index)));
        }
        int flags = (hasRestoredHost ? 2 : 0) | (hasRejectedCallRetiredKey ? 1 : 0);
        return Fingerprints.combine(
                sum,
                endedCalls,
                savedCalls,
                resumedCalls,
                now << 16 | lossCount << 8 | tablePhase.ordinal() << 2 | flags);
    }

    boolean canCall(Scenario scenario, int hostIndex) {
        return callCount < scenario.maxCallCount
                && hosts[hostIndex].callCount < scenario.hosts.get(hostIndex).maxCallCount();
    }
}
