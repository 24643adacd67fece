package net.redwater.netdb.core.wire;

/** The protocol versions that a router speaks, both bounds included. See docs/protocol/versions.md. */
public record VersionRange(int min, int max) {
    /** The range of a router that states none. */
    public static final VersionRange INITIAL = new VersionRange(1, 1);

    /** The range of this release. It includes the highest version of the previous release. */
    public static final VersionRange SUPPORTED = INITIAL;

    private static final int MAX_VERSION = 0xff;

    public VersionRange {
        if (!isValid(min, max)) {
            throw new IllegalArgumentException(
                    "versions are " + min + " to " + max + ", expected a range within 1 to " + MAX_VERSION);
        }
    }

    /** Returns the stated range. An invalid one counts as none, so that it cannot make a roster unreadable. */
    public static VersionRange of(Extensions extensions) {
        byte[] field = extensions.findField(Extensions.VERSIONS_TAG);
        if (field == null || field.length < 2) {
            return INITIAL;
        }
        int min = Byte.toUnsignedInt(field[0]);
        int max = Byte.toUnsignedInt(field[1]);
        return isValid(min, max) ? new VersionRange(min, max) : INITIAL;
    }

    /** Returns the fields that state this range: none for {@link #INITIAL}. */
    public Extensions toExtensions() {
        return equals(INITIAL)
                ? Extensions.NONE
                : Extensions.NONE.withField(Extensions.VERSIONS_TAG, new byte[] {(byte) min, (byte) max});
    }

    @Override
    public String toString() {
        return min == max ? String.valueOf(min) : min + " to " + max;
    }

    private static boolean isValid(int min, int max) {
        return 1 <= min && min <= max && max <= MAX_VERSION;
    }
}
