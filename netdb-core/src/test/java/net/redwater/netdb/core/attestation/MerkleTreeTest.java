package net.redwater.netdb.core.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.TestRecords;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
    private final CryptoSuite crypto = new TestRecords("service").crypto;

    @Test
    void everyPathLeadsToTheRootFromItsOwnNonceOnly() {
        for (int leafCount : new int[] {1, 2, 3, 5, 6, 7, 8, 13, 100, 255, MerkleTree.MAX_LEAF_COUNT}) {
            List<byte[]> nonces = IntStream.range(0, leafCount)
                    .mapToObj(MerkleTreeTest::createNonce)
                    .toList();
            MerkleTree tree = new MerkleTree(crypto, nonces);
            for (int index = 0; index < leafCount; index++) {
                List<byte[]> path = tree.getPath(index);
                assertThat(path).hasSizeLessThanOrEqualTo(MerkleTree.MAX_DEPTH);
                assertThat(MerkleTree.computeRoot(crypto, nonces.get(index), path))
                        .isEqualTo(tree.getRoot());
                assertThat(MerkleTree.computeRoot(crypto, createNonce(index + 1), path))
                        .isNotEqualTo(tree.getRoot());
            }
        }
    }

    private static byte[] createNonce(int index) {
        return ByteBuffer.allocate(ProxyQuery.NONCE_BYTES).putInt(index).array();
    }
}
