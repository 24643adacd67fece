package net.redwater.netdb.core.document;

import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** A document with the signatures that it has collected. Only a {@link DocumentChain} can tell whether they suffice. */
public record SignedDocument(NetworkDocument content, List<Signature> signatures) {
    /** A document travels as one attachment. */
    public static final int MAX_BYTES = Request.MAX_BLOB_BYTES;

    /** One operator's signature of a document's digest, as hexadecimal digits. */
    public record Signature(OperatorKey key, String hex) {
        static final int BYTES = CryptoSuite.KEY_BYTES + CryptoSuite.SIGNATURE_BYTES;

        public Signature {
            hex = hex.strip().toLowerCase(Locale.ROOT);
            if (hex.length() != 2 * CryptoSuite.SIGNATURE_BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
                throw new IllegalArgumentException(
                        "expected a signature of " + 2 * CryptoSuite.SIGNATURE_BYTES + " hexadecimal digits");
            }
        }

        public boolean isValid(CryptoSuite crypto, byte[] digest) {
            return crypto.verify(key.toByteArray(), digest, HexFormat.of().parseHex(hex));
        }
    }

    /** Keeps the last signature of each key. */
    public SignedDocument {
        Map<OperatorKey, Signature> signaturesByKey = new LinkedHashMap<>();
        signatures.forEach(signature -> signaturesByKey.put(signature.key(), signature));
        signatures = List.copyOf(signaturesByKey.values());
    }

    /** Throws {@link MalformedMessageException} if {@code bytes} are no document. */
    public static SignedDocument decode(byte[] bytes) {
        if (bytes.length > MAX_BYTES) {
            throw new MalformedMessageException(
                    "the document has " + bytes.length + " bytes, expected at most " + MAX_BYTES);
        }
        ByteReader reader = new ByteReader(bytes);
        SignedDocument document = new SignedDocument(
                NetworkDocument.decode(reader.readSizedBytes()),
                reader.readList(() -> new Signature(
                        OperatorKey.of(reader.readBytes(CryptoSuite.KEY_BYTES)),
                        HexFormat.of().formatHex(reader.readBytes(CryptoSuite.SIGNATURE_BYTES)))));
        reader.requireEnd();
        return document;
    }

    /** Parses what {@link #toBase64} returns, or throws {@link IllegalArgumentException}. */
    public static SignedDocument parseBase64(String text) {
        try {
            return decode(Base64.getDecoder().decode(text.replaceAll("\\s", "")));
        } catch (MalformedMessageException | IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "not a network document in base64: " + exception.getMessage(), exception);
        }
    }

    /** Returns the size of {@code content} with {@code signatureCount} signatures. */
    public static int computeByteCount(NetworkDocument content, int signatureCount) {
        return 2 * Short.BYTES + content.encode().length + signatureCount * Signature.BYTES;
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeSizedBytes(content.encode());
        return writer.writeList(
                        signatures,
                        signature -> writer.writeBytes(signature.key().toByteArray())
                                .writeBytes(HexFormat.of().parseHex(signature.hex())))
                .toByteArray();
    }

    public String toBase64() {
        return Base64.getEncoder().encodeToString(encode());
    }

    /** Returns this document with the signature of {@code keyPair} added or replaced. */
    public SignedDocument addSignature(CryptoSuite crypto, SigningKeyPair keyPair) {
        return addSignatures(List.of(new Signature(
                OperatorKey.of(keyPair.publicKey()),
                HexFormat.of().formatHex(crypto.sign(keyPair, content.computeDigest(crypto))))));
    }

    public SignedDocument addSignatures(List<Signature> additions) {
        return new SignedDocument(
                content, Stream.concat(signatures.stream(), additions.stream()).toList());
    }
}
