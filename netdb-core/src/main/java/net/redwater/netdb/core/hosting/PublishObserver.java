package net.redwater.netdb.core.hosting;

import java.util.function.Consumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.SignedRecord;

/**
 * Follows one publish.
 *
 * @param claimListener gets the term of each claim before it is sent for this publish. A claim retires older delegations, even if no record follows (T7).
 * @param signatureListener gets each version when it is signed. The first waits for a verified clock, and higher ones follow if the
 *     replicas show other records of this owner (R1).
 * @param callback gets the result, also if nothing was signed
 */
public record PublishObserver(
        Consumer<Rank> claimListener, Consumer<SignedRecord> signatureListener, Consumer<OperationResult> callback) {
    public PublishObserver(Consumer<SignedRecord> signatureListener, Consumer<OperationResult> callback) {
        this(term -> {}, signatureListener, callback);
    }

    PublishObserver(Consumer<OperationResult> callback) {
        this(record -> {}, callback);
    }

    public PublishObserver andThen(PublishObserver next) {
        return new PublishObserver(
                claimListener.andThen(next.claimListener),
                signatureListener.andThen(next.signatureListener),
                callback.andThen(next.callback));
    }
}
