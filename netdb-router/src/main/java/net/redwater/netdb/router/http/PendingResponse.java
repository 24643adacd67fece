package net.redwater.netdb.router.http;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The response to a request that may have to wait for earlier ones before it is dispatched. */
final class PendingResponse {
    private final boolean readOnly;
    private @Nullable Supplier<CompletableFuture<ApiResponse>> dispatcher;
    private @Nullable CompletableFuture<ApiResponse> response;

    PendingResponse(boolean readOnly, Supplier<CompletableFuture<ApiResponse>> dispatcher) {
        this.readOnly = readOnly;
        this.dispatcher = dispatcher;
    }

    boolean isReadOnly() {
        return readOnly;
    }

    /** Dispatches and releases the request on the first call. Later calls return the same future. */
    CompletableFuture<ApiResponse> dispatchRequest() {
        if (dispatcher != null) {
            response = dispatcher.get();
            dispatcher = null;
        }
        return Objects.requireNonNull(response);
    }

    void cancelRequest() {
        if (response != null) {
            response.cancel(false);
        }
    }
}
