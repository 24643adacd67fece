package net.redwater.netdb.core.record;

/** The Ed25519 public key of one of a network's operators: 64 characters that start with "rwop". */
public record OperatorKey(String text) {
    /** Accepts any letter case and surrounding white space, or throws {@link IllegalArgumentException}. */
    public OperatorKey {
        text = KeyText.OPERATOR_KEY.format(KeyText.OPERATOR_KEY.parse(text));
    }

    public static OperatorKey of(byte[] publicKey) {
        return new OperatorKey(KeyText.OPERATOR_KEY.format(publicKey));
    }

    public byte[] toByteArray() {
        return KeyText.OPERATOR_KEY.parse(text);
    }

    @Override
    public String toString() {
        return text;
    }
}
