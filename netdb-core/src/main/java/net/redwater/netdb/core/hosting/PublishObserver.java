package net.redwater.netdb.core.hosting;

import java.util.function.Consumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.SignedRecord;

/**
 * Follows one publish.
 *
 * @param signatureListener gets each version when it is signed. The first waits for a verified clock, and higher ones follow if the
 *     replicas show other records of this owner (R1).
 * @param callback gets the result, also if nothing was signed
 */
public record PublishObserver(Consumer<SignedRecord> signatureListener, Consumer<OperationResult> callback) {
    PublishObserver(Consumer<OperationResult> callback) {
        this(record -> {}, callback);
    }

    public PublishObserver andThen(PublishObserver next) {
        return new PublishObserver(signatureListener.andThen(next.signatureListener), callback.andThen(next.callback));
    }
}
