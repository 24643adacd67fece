package net.redwater.netdb.core.exchange;

import java.util.Arrays;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Reassembles one blob from fragments that may be reordered or duplicated. */
final class BlobAssembler {
    private final byte[][] parts = new byte[Byte.SIZE][];
    private int fragmentCount;
    private int missingMask = FragmentRequest.ALL_FRAGMENTS;
    private int byteCount;

    /** Returns the blob if {@code fragment} completes it, which happens at most once. */
    byte @Nullable [] addFragment(BlobFragment fragment) {
        if (fragmentCount == 0) {
            fragmentCount = fragment.count();
            missingMask = (1 << fragmentCount) - 1;
        }
        int fragmentBit = 1 << fragment.index();
        if (fragment.count() != fragmentCount || (missingMask & fragmentBit) == 0) {
            return null;
        }
        parts[fragment.index()] = fragment.data();
        byteCount += fragment.data().length;
        missingMask &= ~fragmentBit;
        if (missingMask != 0) {
            return null;
        }
        ByteWriter writer = new ByteWriter(byteCount);
        for (int index = 0; index < fragmentCount; index++) {
            writer.writeBytes(parts[index]);
        }
        Arrays.fill(parts, null);
        return writer.toByteArray();
    }

    boolean hasFragment() {
        return fragmentCount > 0;
    }

    /** Returns the mask of the fragments to request: all of them until the first one tells the count. */
    int getMissingMask() {
        return missingMask;
    }
}
