package net.redwater.netdb.core.overload;

/**
 * Limits retransmissions to a fraction of first transmissions. When hosts are saturated, timers expire although nothing
 * was lost, and retransmitting everything would keep them saturated.
 */
public final class RetransmissionBudget {
    private static final int TRANSMISSIONS_PER_RETRANSMISSION = 8;
    private static final int BURST_RETRANSMISSIONS = 64;
    private static final int MAX_CREDIT = BURST_RETRANSMISSIONS * TRANSMISSIONS_PER_RETRANSMISSION;

    private int credit = MAX_CREDIT;

    public void recordTransmission() {
        credit = Math.min(MAX_CREDIT, credit + 1);
    }

    public boolean acquireRetransmission() {
        if (credit < TRANSMISSIONS_PER_RETRANSMISSION) {
            return false;
        }
        credit -= TRANSMISSIONS_PER_RETRANSMISSION;
        return true;
    }
}
