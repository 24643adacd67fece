package net.redwater.netdb.core.document;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Serves, downloads and offers documents, one per request. */
final class DocumentTransfer implements RequestHandler {
    private static final int RANK_TIMEOUT_MILLIS = 2000;

    private final Environment environment;
    private final DocumentStore store;
    private final Channel channel;

    DocumentTransfer(Environment environment, DocumentStore store, Channel channel) {
        this.environment = environment;
        this.store = store;
        this.channel = channel;
    }

    /** A router without operator keys replies with an empty payload. */
    @Override
    public void handleRequest(IncomingRequest request) {
        DocumentRequest query = DocumentRequest.decode(request.getPayload());
        DocumentChain chain = store.findChain();
        if (chain == null) {
            request.reply(new byte[0], null);
        } else if (query.offeredRank() != null && query.offeredRank().compareTo(chain.getRank()) > 0) {
            request.requestUpload(upload -> handleUpload(request, upload));
        } else {
            List<SignedDocument> documents = chain.getDocuments();
            sendRank(
                    request,
                    query.index() < documents.size()
                            ? documents.get(query.index()).encode()
                            : null);
        }
    }

    /** Asks up to 32 {@code peers} for their ranks. The payload of those without operator keys is empty. */
    void queryRanks(List<Contact> peers, Consumer<Response> callback) {
        sendRequest(peers, new DocumentRequest(DocumentRequest.NO_INDEX, null), null, callback);
    }

    /**
     * Downloads the chain of {@code peer}, and adopts what supersedes the own one.
     *
     * @param trusted whether to adopt a conflicting chain too, if it has exactly {@code statedRank}
     */
    void downloadChain(Contact peer, DocumentRank statedRank, boolean trusted, Runnable callback) {
        DocumentChain own = getChain();
        downloadDocument(peer, own, trusted ? 0 : own.getKeyChangeCount(), statedRank, downloaded -> {
            if (downloaded.supersedes(getChain())
                    || (trusted && downloaded.getRank().equals(statedRank) && downloaded.conflictsWith(getChain()))) {
                store.replaceChain(downloaded, Storage.WriteCallback.NONE);
            }
            callback.run();
        });
    }

    /** Sends up to 32 peers the documents that they lack by {@code peerRanks}. {@code callback} gets the number that then state the own rank. */
    void offerChain(Map<Contact, DocumentRank> peerRanks, IntConsumer callback) {
        DocumentChain chain = getChain();
        int index = peerRanks.values().stream()
                .mapToInt(DocumentRank::keyChangeCount)
                .reduce(chain.getDocuments().size() - 1, Math::min);
        offerDocument(List.copyOf(peerRanks.keySet()), chain, index, callback);
    }

    /** Returns the rank in each reply that has one, in the order of the replies. */
    static Map<Contact, DocumentRank> decodeRanks(Response response) {
        Map<Contact, DocumentRank> ranks = new LinkedHashMap<>();
        response.replies().stream()
                .filter(reply -> reply.payload().length == DocumentRank.BYTES)
                .forEach(reply -> ranks.put(reply.floodfill(), DocumentRank.read(new ByteReader(reply.payload()))));
        return ranks;
    }

    private void downloadDocument(
            Contact peer, DocumentChain chain, int index, DocumentRank statedRank, Consumer<DocumentChain> callback) {
        sendRequest(List.of(peer), new DocumentRequest(index, null), null, response -> {
            byte[] attachment = response.replies().isEmpty()
                    ? null
                    : response.replies().get(0).attachment();
            DocumentChain extended = attachment == null ? null : addDocument(chain, attachment);
            if (extended != null
                    && extended.getKeyChangeCount() == index + 1
                    && !extended.getRank().equals(statedRank)) {
                downloadDocument(peer, extended, index + 1, statedRank, callback);
            } else {
                callback.accept(extended == null ? chain : extended);
            }
        });
    }

    private void offerDocument(List<Contact> peers, DocumentChain chain, int index, IntConsumer callback) {
        DocumentRequest request = new DocumentRequest(DocumentRequest.NO_INDEX, chain.getRank());
        sendRequest(peers, request, chain.getDocuments().get(index).encode(), response -> {
            Map<Contact, DocumentRank> ranks = decodeRanks(response);
            if (index + 1 < chain.getDocuments().size() && !ranks.isEmpty()) {
                offerDocument(List.copyOf(ranks.keySet()), chain, index + 1, callback);
            } else {
                callback.accept(Collections.frequency(ranks.values(), chain.getRank()));
            }
        });
    }

    private void handleUpload(IncomingRequest request, byte[] upload) {
        DocumentChain offered = addDocument(getChain(), upload);
        if (offered == null || !offered.supersedes(getChain())) {
            sendRank(request, null);
            return;
        }
        store.replaceChain(offered, durable -> {
            if (durable) {
                sendRank(request, null);
            }
        });
    }

    private @Nullable DocumentChain addDocument(DocumentChain chain, byte[] bytes) {
        try {
            SignedDocument document = SignedDocument.decode(bytes);
            return chain.addDocument(environment.crypto(), document);
        } catch (MalformedMessageException | IllegalArgumentException exception) {
            environment
                    .metrics()
                    .getCounter("document_invalid_copies", "Network documents from peers that failed verification.")
                    .increment();
            return null;
        }
    }

    private void sendRank(IncomingRequest request, byte @Nullable [] attachment) {
        request.reply(getChain().getRank().write(new ByteWriter()).toByteArray(), attachment);
    }

    private void sendRequest(
            List<Contact> peers, DocumentRequest request, byte @Nullable [] upload, Consumer<Response> callback) {
        channel.send(
                new Request(
                        Request.Target.createAll(peers, request.encode()),
                        List.of(),
                        1,
                        upload,
                        upload != null,
                        upload == null && peers.size() > 1 ? RANK_TIMEOUT_MILLIS : Request.MAX_TIMEOUT_MILLIS),
                callback);
    }

    private DocumentChain getChain() {
        return Objects.requireNonNull(store.findChain());
    }
}
