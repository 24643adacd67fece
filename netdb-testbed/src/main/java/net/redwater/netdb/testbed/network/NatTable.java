package net.redwater.netdb.testbed.network;

import java.util.HashMap;
import java.util.Map;

/** The peers that a firewalled router has sent to within the mapping timeout. */
final class NatTable {
    private static final long MAPPING_TIMEOUT_MICROS = 60_000_000;

    private final Map<Integer, Long> expiryMicrosByPeer = new HashMap<>();
    private long nextPurgeMicros;

    void refreshMapping(int peerIndex, long nowMicros) {
        if (nowMicros >= nextPurgeMicros) {
            expiryMicrosByPeer.values().removeIf(expiryMicros -> expiryMicros < nowMicros);
            nextPurgeMicros = nowMicros + MAPPING_TIMEOUT_MICROS;
        }
        expiryMicrosByPeer.put(peerIndex, nowMicros + MAPPING_TIMEOUT_MICROS);
    }

    boolean hasMapping(int peerIndex, long nowMicros) {
        Long expiryMicros = expiryMicrosByPeer.get(peerIndex);
        return expiryMicros != null && nowMicros <= expiryMicros;
    }
}
