package net.redwater.netdb.core.attestation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The attachment of a proxy's reply. Nothing in it is trusted.
 *
 * @param windowMillis the proxy's current batch window, from which the client derives its next hedge delay
 * @param record the newest record that the proxy has, or no bytes if it has none or the client has the same
 */
public record ProxyAnswer(int windowMillis, List<byte[]> merklePath, List<Attestation> attestations, byte[] record) {
    private static final int MAX_ATTESTATION_COUNT = 2 * ReplicaGroups.GROUP_SIZE;

    /** The number of attestations that fit into an attachment beside the longest path and the largest record. */
    static final int MAX_SENT_ATTESTATION_COUNT = (Request.MAX_BLOB_BYTES
                    - Short.BYTES
                    - 2
                    - MerkleTree.MAX_DEPTH * MerkleTree.NODE_BYTES
                    - SignedRecord.MAX_BYTES)
            / (Attestation.BYTES + DirectoryReply.Answer.REPAIRED_PREFIX_BYTES);

    /** Parses {@code attachment}, or throws {@code MalformedMessageException}. */
    public static ProxyAnswer decode(byte[] attachment) {
        ByteReader reader = new ByteReader(attachment);
        int windowMillis = BatchWindow.read(reader);
        List<byte[]> path = new ArrayList<>();
        for (int count = reader.readBoundedU8("path length", MerkleTree.MAX_DEPTH); count > 0; count--) {
            path.add(reader.readBytes(MerkleTree.NODE_BYTES));
        }
        List<Attestation> attestations = new ArrayList<>();
        for (int count = reader.readBoundedU8("attestation count", MAX_ATTESTATION_COUNT); count > 0; count--) {
            attestations.add(Attestation.read(reader));
        }
        return new ProxyAnswer(windowMillis, path, attestations, reader.readRemainingBytes());
    }

    /** Returns whether {@code signers} are a read quorum of the senior group, but not of the closest group. */
    public static boolean hasOnlySeniorQuorum(ReplicaGroups groups, Set<Contact> signers) {
        return QuorumPolicy.getGroupReadQuorum(groups.senior()).isMet(signers::contains)
                && !QuorumPolicy.getGroupReadQuorum(groups.closest()).isMet(signers::contains);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeU16(windowMillis).writeU8(merklePath.size());
        merklePath.forEach(writer::writeBytes);
        writer.writeU8(attestations.size());
        attestations.forEach(attestation -> attestation.write(writer));
        return writer.writeBytes(record).toByteArray();
    }

    /**
     * Returns the answers that members of {@code replicas} have provably given to {@code query}. An honest proxy
     * forwards no invalid signature, so the first one ends the verification with no answers.
     */
    public Map<Contact, DirectoryReply.Answer> verifyAnswers(
            CryptoSuite crypto, long networkId, ProxyQuery query, List<Contact> replicas, long wallMillis) {
        Challenge challenge =
                new Challenge(query.routingKey(), MerkleTree.computeRoot(crypto, query.nonce(), merklePath));
        Map<Contact, DirectoryReply.Answer> answers = new LinkedHashMap<>();
        for (Attestation attestation : attestations) {
            RecordKey signerKey = attestation.computeSignerKey(crypto);
            for (Contact replica : replicas) {
                if (replica.routerKey().equals(signerKey)) {
                    if (!attestation.isAuthentic(crypto, networkId, challenge, wallMillis)) {
                        return Map.of();
                    }
                    answers.put(replica, attestation.answer());
                }
            }
        }
        return answers;
    }
}
