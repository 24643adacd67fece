package net.redwater.netdb.core.client;

import java.util.function.Consumer;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.runtime.Cancellable;

/** A request whose response is delivered after the host has had the chance to verify its first record on another thread. */
final class PreparedRequest implements Cancellable {
    private final CryptoSuite crypto;
    private final Consumer<Response> callback;
    private Cancellable transmission = Cancellable.NONE;
    private boolean cancelled;

    private PreparedRequest(CryptoSuite crypto, Consumer<Response> callback) {
        this.crypto = crypto;
        this.callback = callback;
    }

    static Cancellable send(CryptoSuite crypto, Channel channel, Request request, Consumer<Response> callback) {
        PreparedRequest prepared = new PreparedRequest(crypto, callback);
        prepared.transmission = channel.send(request, prepared::handleResponse);
        return prepared;
    }

    @Override
    public void cancel() {
        cancelled = true;
        transmission.cancel();
    }

    private void handleResponse(Response response) {
        for (Response.Reply reply : response.replies()) {
            byte[] attachment = reply.attachment();
            if (attachment != null) {
                crypto.prepareVerifications(
                        workerCrypto -> RecordValidator.verifySignatures(workerCrypto, attachment), () -> {
                            if (!cancelled) {
                                callback.accept(response);
                            }
                        });
                return;
            }
        }
        callback.accept(response);
    }
}
