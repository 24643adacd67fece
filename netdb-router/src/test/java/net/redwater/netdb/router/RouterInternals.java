package net.redwater.netdb.router;

import java.lang.reflect.Field;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.RecordKey;

/** Reads state of a {@link Router} that no public call exposes. */
final class RouterInternals {
    private RouterInternals() {}

    static CallDispatcher getDispatcher(Router router) {
        return (CallDispatcher) readField(router, "dispatcher");
    }

    /** Returns whether {@code floodfill} durably holds {@code version} of the record of {@code key}. */
    static boolean hasStoredVersion(Router floodfill, RecordKey key, long version) {
        RouterNode node = (RouterNode) readField(floodfill, "node");
        return getDispatcher(floodfill)
                .submitQuery(() -> node.getStoredRecords().values().stream()
                        .anyMatch(record -> record.getKey().equals(key)
                                && record.getHeader().version() == version))
                .join();
    }

    private static Object readField(Router router, String fieldName) {
        try {
            Field field = Router.class.getDeclaredField(fieldName);
            field.setAccessible(true);
            return field.get(router);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot read Router." + fieldName, exception);
        }
    }
}
