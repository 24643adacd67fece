package net.redwater.netdb.core.tunnel.onion;

import java.util.Arrays;
import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Joins fragments into messages. When too many messages are incomplete, it drops the oldest. */
public final class Reassembler {
    static final int MAX_INCOMPLETE_MESSAGES = 256;

    private final int maxFragmentCount;
    private final Map<Long, byte[][]> incompleteMessages = new BoundedMap<>(MAX_INCOMPLETE_MESSAGES);

    public Reassembler(int maxMessageBytes) {
        maxFragmentCount = Frame.countFragments(maxMessageBytes);
    }

    /**
     * Returns the message that {@code frame} completes, or null. Tunnels that share a reassembler must pass distinct
     * values of {@code tunnelNumber}.
     *
     * @throws MalformedMessageException if the fragment count is too high or differs within a message
     */
    public byte @Nullable [] addFragment(long tunnelNumber, Frame frame) {
        if (frame.fragmentCount() == 1) {
            return frame.payload();
        }
        if (frame.fragmentCount() > maxFragmentCount) {
            throw new MalformedMessageException(
                    "fragment count is " + frame.fragmentCount() + ", expected at most " + maxFragmentCount);
        }
        long key = (tunnelNumber << Short.SIZE) | frame.messageId();
        byte[][] fragments = incompleteMessages.computeIfAbsent(key, unused -> new byte[frame.fragmentCount()][]);
        if (fragments.length != frame.fragmentCount()) {
            throw new MalformedMessageException(
                    "fragment count is " + frame.fragmentCount() + ", expected " + fragments.length);
        }
        fragments[frame.fragmentIndex()] = frame.payload();
        if (Arrays.asList(fragments).contains(null)) {
            return null;
        }
        incompleteMessages.remove(key);
        ByteWriter message = new ByteWriter(fragments.length * Frame.MAX_PAYLOAD_BYTES);
        for (byte[] fragment : fragments) {
            message.writeBytes(fragment);
        }
        return message.toByteArray();
    }
}
