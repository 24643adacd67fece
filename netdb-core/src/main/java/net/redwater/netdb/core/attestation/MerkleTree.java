package net.redwater.netdb.core.attestation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;

/** A hash tree over the nonces of one batch. Children are hashed in sorted order, so a path needs no leaf index. */
final class MerkleTree {
    /** Forging freshness takes a second preimage of a signed root; a collision is of no use. */
    static final int NODE_BYTES = 20;

    static final int MAX_DEPTH = 8;
    static final int MAX_LEAF_COUNT = 1 << MAX_DEPTH;

    private static final byte[] LEAF_PREFIX = {0};
    private static final byte[] PARENT_PREFIX = {1};

    /** From the leaves to the root. The last node of an odd level moves up unchanged. */
    private final List<List<byte[]>> levels = new ArrayList<>();

    MerkleTree(CryptoSuite crypto, List<byte[]> nonces) {
        List<byte[]> level =
                nonces.stream().map(nonce -> hashLeaf(crypto, nonce)).toList();
        levels.add(level);
        while (level.size() > 1) {
            List<byte[]> parents = new ArrayList<>();
            for (int index = 0; index < level.size(); index += 2) {
                parents.add(
                        index + 1 < level.size()
                                ? hashChildren(crypto, level.get(index), level.get(index + 1))
                                : level.get(index));
            }
            levels.add(parents);
            level = parents;
        }
    }

    /** Returns the root of the tree in which {@code path} leads up from {@code nonce}. */
    static byte[] computeRoot(CryptoSuite crypto, byte[] nonce, List<byte[]> path) {
        byte[] node = hashLeaf(crypto, nonce);
        for (byte[] sibling : path) {
            node = hashChildren(crypto, node, sibling);
        }
        return node;
    }

    byte[] getRoot() {
        return levels.get(levels.size() - 1).get(0);
    }

    /** Returns the siblings between the leaf at {@code leafIndex} and the root, lowest first. */
    List<byte[]> getPath(int leafIndex) {
        List<byte[]> path = new ArrayList<>();
        for (int depth = 0; depth < levels.size(); depth++) {
            int siblingIndex = (leafIndex >> depth) ^ 1;
            if (siblingIndex < levels.get(depth).size()) {
                path.add(levels.get(depth).get(siblingIndex));
            }
        }
        return path;
    }

    private static byte[] hashLeaf(CryptoSuite crypto, byte[] nonce) {
        return Arrays.copyOf(crypto.hash(LEAF_PREFIX, nonce), NODE_BYTES);
    }

    private static byte[] hashChildren(CryptoSuite crypto, byte[] first, byte[] second) {
        boolean sorted = Arrays.compareUnsigned(first, second) <= 0;
        return Arrays.copyOf(crypto.hash(PARENT_PREFIX, sorted ? first : second, sorted ? second : first), NODE_BYTES);
    }
}
