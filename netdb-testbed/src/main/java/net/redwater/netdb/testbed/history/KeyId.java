package net.redwater.netdb.testbed.history;

import java.util.List;
import java.util.Locale;

/** Names a key by its role in the scenario, so that a history needs no 32-byte keys. */
public record KeyId(Kind kind, int index) {
    /** Who owns a key. */
    public enum Kind {
        SERVICE,
        ROUTER,
        /** Nobody publishes the key. */
        MISSING
    }

    private static final List<Kind> KINDS = List.of(Kind.values());

    public static KeyId ofService(int serviceIndex) {
        return new KeyId(Kind.SERVICE, serviceIndex);
    }

    public static KeyId ofRouter(int routerIndex) {
        return new KeyId(Kind.ROUTER, routerIndex);
    }

    public static KeyId ofMissing(int index) {
        return new KeyId(Kind.MISSING, index);
    }

    static KeyId decode(long code) {
        return new KeyId(KINDS.get(Math.floorMod(code, KINDS.size())), (int) Math.floorDiv(code, KINDS.size()));
    }

    long encode() {
        return (long) index * KINDS.size() + KINDS.indexOf(kind);
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " key " + index;
    }
}
