package net.redwater.netdb.core.hosting;

import java.util.ArrayList;
import java.util.List;

/** The calls that other keys of a service began on this router before a publisher was created. None may supersede its records. */
final class EarlierCalls {
    /** Latest first. */
    private final List<Publish> calls = new ArrayList<>();

    /** Adds the pending calls of the preceding publisher, latest first, and the calls that preceded those. */
    void addCalls(List<Publish> pendingCalls, EarlierCalls precedingCalls) {
        calls.addAll(pendingCalls);
        calls.addAll(precedingCalls.calls);
        calls.removeIf(Publish::isFinished);
    }

    boolean hasPendingCall() {
        return !calls.stream().allMatch(Publish::isFinished);
    }

    /** Their versions may still be on the way to the replicas. */
    void raiseVersion(RecordSigner signer) {
        calls.forEach(call -> signer.continueAbove(call.getSignedVersion()));
    }

    /** Called when a later call signs. One that is rejected before it signs does not affect them. */
    void stopSigning() {
        calls.forEach(Publish::stopSigning);
        calls.clear();
    }
}
