package net.redwater.netdb.core.client;

import java.util.function.Consumer;
import net.redwater.netdb.core.record.LookupTarget;

/** One client identity, with its own tunnels and its own memory of versions (R12). */
public final class DirectoryClient {
    private final ClientContext context;
    private final VersionMemory versionMemory;
    private final byte[] identitySecret;
    private final OperationTracker operations;

    DirectoryClient(ClientContext context, VersionMemory versionMemory, byte[] identitySecret) {
        this.context = context;
        this.versionMemory = versionMemory;
        this.identitySecret = identitySecret;
        operations = new OperationTracker(context);
    }

    /** Asks the replicas of {@code target}; nothing is cached (R10). {@code callback} runs once, within 10 s. */
    public void lookup(LookupTarget target, Consumer<OperationResult> callback) {
        operations.startOperation(
                callback,
                trackedCallback -> new LookupOperation(
                                context,
                                target,
                                versionMemory.getSlot(identitySecret, target.getKey()),
                                trackedCallback)
                        .start());
    }

    /** Returns whether a lookup would be sent at once. An earlier one waits for a table and a tunnel. */
    public boolean isReady() {
        return context.membership().isReady() && !context.tunnels().getTunnels().isEmpty();
    }

    public boolean isClosed() {
        return operations.isClosed();
    }

    /** Releases the tunnels once the lookups in progress have ended. */
    public void close() {
        operations.close();
    }
}
