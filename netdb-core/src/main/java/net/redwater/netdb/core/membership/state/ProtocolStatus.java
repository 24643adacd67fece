package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * A router's protocol versions and the network's.
 *
 * @param activeVersion the highest version whose features this router uses, within {@code supportedVersions}
 * @param requiredVersion the lowest version that a router must speak to use the network
 */
public record ProtocolStatus(VersionRange supportedVersions, int activeVersion, int requiredVersion) {
    public boolean isUpgradeRequired() {
        return supportedVersions.max() < requiredVersion;
    }

    /** Returns a clause for the operator if this release is too old. */
    public @Nullable String findProblem() {
        return isUpgradeRequired()
                ? "this release is too old (upgrade required): most floodfills need protocol version " + requiredVersion
                        + " or later, and it speaks " + supportedVersions
                : null;
    }
}
