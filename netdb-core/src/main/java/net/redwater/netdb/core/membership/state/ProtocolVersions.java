package net.redwater.netdb.core.membership.state;

import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.VersionRange;

/** Compares this router's protocol versions with those of its roster or, while it can poll none, of the peers that it asks. */
public final class ProtocolVersions {
    /**
     * Half of this many failed polls must show that a version is required, because liars are the majority of a single sample now and
     * then. Polls alternate between the table and the seeds, and either may have left the network.
     */
    private static final int FAILED_POLL_COUNT = 8;

    private final LocalRoster local;
    private final IntSupplier operatorVersion;
    private final int[] failedPollVersions = new int[FAILED_POLL_COUNT];
    private int nextPollIndex;
    private int polledRequiredVersion;
    private Extensions ownExtensions = VersionRange.SUPPORTED.toExtensions();
    private VersionRange ownVersions = VersionRange.SUPPORTED;

    /** {@code operatorVersion} is the version that the network document makes both active and required, or 0. */
    public ProtocolVersions(LocalRoster local, IntSupplier operatorVersion) {
        this.operatorVersion = operatorVersion;
        this.local = local;
    }

    /** Sets the fields of this router's entry and record, which state its versions. */
    public void setOwnExtensions(Extensions extensions) {
        extensions.requireStorable();
        ownExtensions = extensions;
        ownVersions = VersionRange.of(extensions);
    }

    public Extensions getOwnExtensions() {
        return ownExtensions;
    }

    public VersionRange getOwnVersions() {
        return ownVersions;
    }

    /** The roster's entries are better evidence than any sample. */
    public void recordSuccessfulPoll() {
        Arrays.fill(failedPollVersions, 0);
        polledRequiredVersion = 0;
    }

    /** {@code requiredVersion} is that of all peers that the poll has asked, silent ones included. */
    public void recordFailedPoll(int requiredVersion) {
        failedPollVersions[nextPollIndex] = requiredVersion;
        nextPollIndex = (nextPollIndex + 1) % FAILED_POLL_COUNT;
        polledRequiredVersion = IntStream.of(failedPollVersions).sorted().toArray()[FAILED_POLL_COUNT / 2];
    }

    public boolean isUpgradeRequired() {
        return ownVersions.max() < getRequiredVersion();
    }

    public ProtocolStatus getStatus() {
        int activeVersion = Math.max(local.getRoster().getVersionSupport().activeVersion(), operatorVersion.getAsInt());
        return new ProtocolStatus(
                ownVersions,
                Math.max(ownVersions.min(), Math.min(ownVersions.max(), activeVersion)),
                getRequiredVersion());
    }

    private int getRequiredVersion() {
        return Math.max(
                local.getRoster().getVersionSupport().requiredVersion(),
                Math.max(polledRequiredVersion, operatorVersion.getAsInt()));
    }
}
