package net.redwater.netdb.testbed.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import net.redwater.netdb.core.crypto.PublicKeyOperation;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.RequestType;

/**
 * A count of datagrams of one type, or of public-key operations of one kind.
 *
 * @param index the position in {@link #ALL}
 * @param group the object of report.json that holds the count
 * @param name the field in that object
 */
public record WorkCounter(int index, String group, String name) {
    private static final List<WorkCounter> REGISTRY = new ArrayList<>();

    static final Function<DatagramType, WorkCounter> DATAGRAMS = registerGroup("datagrams", DatagramType.class);
    public static final Function<RequestType, WorkCounter> QUERIES = registerGroup("queries", RequestType.class);
    static final Function<RequestType, WorkCounter> REPLIES = registerGroup("replies", RequestType.class);

    /** The datagrams that request and carry attachments and uploads. */
    static final Function<RequestType, WorkCounter> TRANSFERS = registerGroup("transfers", RequestType.class);

    static final Function<PublicKeyOperation, WorkCounter> CRYPTO = registerGroup("crypto", PublicKeyOperation.class);

    public static final List<WorkCounter> ALL = List.copyOf(REGISTRY);

    /** Returns the counters of all datagrams of exchanges with request type {@code type}. */
    public static List<WorkCounter> getExchangeCounters(RequestType type) {
        return List.of(QUERIES.apply(type), REPLIES.apply(type), TRANSFERS.apply(type));
    }

    private static <E extends Enum<E>> Function<E, WorkCounter> registerGroup(String group, Class<E> type) {
        Map<E, WorkCounter> counters = new EnumMap<>(type);
        for (E constant : type.getEnumConstants()) {
            WorkCounter counter =
                    new WorkCounter(REGISTRY.size(), group, constant.name().toLowerCase(Locale.ROOT));
            REGISTRY.add(counter);
            counters.put(constant, counter);
        }
        return constant -> Objects.requireNonNull(counters.get(constant));
    }
}
