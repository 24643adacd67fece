package net.redwater.netdb.core.runtime;

import java.util.Arrays;
import java.util.Properties;

/**
 * The lookup variants of journal/lookup-options.md, selected by system properties {@code netdb.variant.NAME}. They are
 * for measurement only: {@code resume} is linkable and reuses nonces, and {@code chosenBody} violates R13.
 */
public final class Variants {
    private static final ThreadLocal<Variants> CURRENT =
            ThreadLocal.withInitial(() -> new Variants(System.getProperties()));

    public final int firstQueries;
    public final int firstWitnesses;
    public final boolean relayHedge;
    public final int hedgeDeviations;
    public final int clientHedgeMillis;
    public final boolean linkRetransmission;
    public final boolean secondTunnel;
    public final boolean cellPerAnswer;
    public final int parallelPulls;
    public final boolean chosenBody;
    public final boolean pullTimeoutPerTarget;
    public final int longLinkAckMillis;
    public final boolean resume;
    public final int[] cellSizes;

    /** Key generations and key agreements on this thread. */
    public long x25519Count;

    private Variants(Properties properties) {
        firstQueries = readInt(properties, "firstQueries", 7);
        firstWitnesses = readInt(properties, "firstWitnesses", 3);
        relayHedge = readInt(properties, "relayHedge", 1) == 1;
        hedgeDeviations = readInt(properties, "hedgeDeviations", 4);
        clientHedgeMillis = readInt(properties, "clientHedgeMillis", 0);
        linkRetransmission = readInt(properties, "linkRetransmission", 1) == 1;
        secondTunnel = readInt(properties, "secondTunnel", 0) == 1;
        cellPerAnswer = readInt(properties, "cellPerAnswer", 0) == 1;
        parallelPulls = readInt(properties, "parallelPulls", 1);
        chosenBody = readInt(properties, "chosenBody", 0) == 1;
        pullTimeoutPerTarget = readInt(properties, "pullTimeoutPerTarget", 0) == 1;
        longLinkAckMillis = readInt(properties, "longLinkAckMillis", 60);
        resume = readInt(properties, "resume", 0) == 1;
        cellSizes = Arrays.stream(properties
                        .getProperty("netdb.variant.cellSizes", "48:336:544:800:1040:1232")
                        .split(":", -1))
                .mapToInt(Integer::parseInt)
                .toArray();
    }

    public static Variants getCurrent() {
        return CURRENT.get();
    }

    /** Overrides the system properties on this thread, so that one JVM can simulate several variants. */
    public static void setCurrent(Properties properties) {
        CURRENT.set(new Variants(properties));
    }

    private static int readInt(Properties properties, String name, int defaultValue) {
        return Integer.parseInt(properties.getProperty("netdb.variant." + name, Integer.toString(defaultValue)));
    }
}
