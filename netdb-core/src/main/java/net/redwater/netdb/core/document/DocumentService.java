package net.redwater.netdb.core.document;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** Spreads the network document with a router's polls, and says what it forbids. Register it for {@link RequestType#DOCUMENT}. */
public final class DocumentService implements RequestHandler {
    /** With 5% liars, most voters of so many polls in a row lie once in 10^9. */
    private static final int TRUSTED_POLL_COUNT = 3;

    /** After so many peers have failed to deliver a chain that they state, the next poll draws others. */
    private static final int MAX_SOURCE_COUNT = 3;

    /** As many as a new router polls. */
    private static final int EXPORTED_SEED_COUNT = 15;

    private final Environment environment;
    private final DocumentStore store;
    private final ChangeGuard guard;
    private final DocumentTransfer transfer;
    private final Supplier<FloodfillTable> table;

    private List<ScheduleVote> latestVotes = List.of();
    private boolean outvoted;
    private @Nullable DocumentRank majorityRank;
    private int majorityPollCount;
    private boolean downloading;

    /** The table for which {@code denylistWithinLimit} was computed. */
    private @Nullable FloodfillTable countedTable;

    private boolean denylistWithinLimit;

    public DocumentService(
            Environment environment, DocumentStore store, Channel channel, Supplier<FloodfillTable> table) {
        this.environment = environment;
        this.store = store;
        this.table = table;
        guard = store.getGuard();
        transfer = new DocumentTransfer(environment, store, channel);
        store.addListener(() -> countedTable = null);
    }

    public DocumentStore getStore() {
        return store;
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        transfer.handleRequest(request);
    }

    /** Returns the {@code extensions} of a poll's reply with this router's {@link DocumentVote}. */
    public Extensions addVote(Extensions extensions) {
        DocumentChain chain = store.findChain();
        return chain == null
                ? extensions
                : extensions.withField(
                        Extensions.DOCUMENT_TAG,
                        new DocumentVote(chain.getRank(), guard.createVote(getWallMillis())).encode());
    }

    /** Exchanges documents with the senders of a poll's {@code replies}, and returns those replies that may count (R19). */
    public List<Response.Reply> filterPollReplies(List<Response.Reply> replies) {
        Map<Contact, DocumentRank> ranks = new LinkedHashMap<>();
        List<ScheduleVote> votes = new ArrayList<>(replies.size());
        for (Response.Reply reply : replies) {
            DocumentVote vote = DocumentVote.find(reply.extensions());
            votes.add(vote == null ? ScheduleVote.NONE : vote.schedule());
            if (vote != null) {
                ranks.put(reply.floodfill(), vote.rank());
            }
        }
        latestVotes = votes;
        if (replies.isEmpty()) {
            return replies;
        }
        List<Boolean> verdicts = guard.judgeVotes(votes, getWallMillis());
        outvoted = !verdicts.contains(true);
        DocumentChain chain = store.findChain();
        if (chain != null) {
            exchangeDocuments(chain.getRank(), ranks, replies.size());
        }
        return IntStream.range(0, replies.size())
                .filter(verdicts::get)
                .mapToObj(replies::get)
                .toList();
    }

    /** Notes that the latest replies have confirmed the table. {@code split} is whether floodfills that could serve may be out of reach. */
    public void recordSuccessfulPoll(boolean split) {
        RefusalInterval previous = guard.getRefusal();
        if (environment.clock().isVerified()) {
            guard.recordPoll(
                    latestVotes,
                    split,
                    table.get().size(),
                    getWallMillis(),
                    environment.clock().getMonotonicMillis());
        }
        if (!guard.getRefusal().equals(previous)) {
            store.saveRow(Storage.WriteCallback.NONE);
        }
    }

    /** Returns whether this router must neither read, save nor answer now (R19). */
    public boolean isRefusing() {
        RefusalInterval refusal = guard.getRefusal();
        return refusal.endMillis() > 0 && refusal.contains(getWallMillis());
    }

    /** Returns a clause that explains {@link #isRefusing}. */
    public String describeRefusal() {
        RefusalInterval refusal = guard.getRefusal();
        return "a change of the network's parameters has not reached all floodfills in time; calls resume "
                + (refusal.isOpenEnded()
                        ? "one retention after the network is whole again"
                        : "at " + Instant.ofEpochSecond(refusal.endMillis() / 1000));
    }

    /** Returns a clause for the operator if this router's polls fail for a document that it can never verify. */
    public @Nullable String findIncompatibility() {
        return outvoted && store.findChain() == null
                ? "the operators have changed the network's parameters, and this router's network file lacks their keys; join with a current file"
                : null;
    }

    /** Returns whether the router at {@code contact} may not be, or become, a floodfill. */
    public boolean isDenied(Contact contact) {
        NetworkDocument document = store.findDocument();
        if (document == null || !document.denylist().matches(contact)) {
            return false;
        }
        FloodfillTable current = table.get();
        if (!current.equals(countedTable)) {
            countedTable = current;
            denylistWithinLimit = document.denylist().countMembers(current) <= Denylist.getMaxMemberCount(current);
        }
        Floodfill member = current.findFloodfill(contact.getPosition());
        return denylistWithinLimit || member == null || !member.contact().equals(contact);
    }

    /** Returns the protocol version that the operators have activated, or 0. */
    public int getProtocolVersion() {
        NetworkDocument document = store.findDocument();
        return document == null ? 0 : document.protocolVersion();
    }

    public DocumentStatus getStatus() {
        DocumentChain chain = store.findChain();
        if (chain == null) {
            return DocumentStatus.NO_OPERATORS;
        }
        long nextChangeMillis = chain.getChanges().stream()
                .mapToLong(ParameterChange::effectiveAtMillis)
                .filter(timeMillis -> timeMillis > getWallMillis())
                .findFirst()
                .orElse(0);
        return new DocumentStatus(
                true, chain.getVersion(), nextChangeMillis, !guard.getRefusal().isOpenEnded());
    }

    /** Returns the network file with the latest documents. Its seeds are the oldest members that {@code isReachable}, in distinct prefixes if possible. */
    public NetworkDefinition exportNetwork(LongPredicate isReachable) {
        List<Contact> members = table.get().getFloodfills().stream()
                .sorted(Comparator.comparingLong(Floodfill::optInTimeMillis))
                .map(Floodfill::contact)
                .filter(contact -> isReachable.test(contact.getPosition()) && !isDenied(contact))
                .toList();
        Map<Long, Contact> oldestByPrefix = new LinkedHashMap<>();
        members.stream()
                .filter(contact -> table.get().isSenior(contact.getPosition()))
                .forEach(
                        contact -> oldestByPrefix.putIfAbsent(contact.endpoint().getAddressPrefix(), contact));
        Set<Endpoint> endpoints = new HashSet<>();
        return store.getFile()
                .withSeeds(Stream.concat(oldestByPrefix.values().stream(), members.stream())
                        .filter(contact -> endpoints.add(contact.endpoint()))
                        .limit(EXPORTED_SEED_COUNT)
                        .toList());
    }

    /** Checks {@code document}, stores it and sends it to floodfills. {@code callback} runs once, possibly within this call. */
    public void submitDocument(
            SignedDocument document, SubmissionContext context, Consumer<SubmissionResult> callback) {
        new DocumentSubmission(environment, store, transfer, table.get(), context, document, callback).start();
    }

    private void exchangeDocuments(DocumentRank ownRank, Map<Contact, DocumentRank> ranks, int replyCount) {
        DocumentRank previousMajorityRank = majorityRank;
        majorityRank = ranks.values().stream()
                .filter(rank -> !rank.equals(ownRank)
                        && 2 * Collections.frequency(ranks.values(), rank) > Math.max(2, replyCount))
                .findFirst()
                .orElse(null);
        majorityPollCount =
                majorityRank == null ? 0 : majorityRank.equals(previousMajorityRank) ? majorityPollCount + 1 : 1;
        if (downloading) {
            return;
        }
        boolean trusted = majorityPollCount >= TRUSTED_POLL_COUNT;
        List<Map.Entry<Contact, DocumentRank>> sources = ranks.entrySet().stream()
                .filter(entry -> trusted
                        ? entry.getValue().equals(majorityRank)
                        : entry.getValue().compareTo(ownRank) > 0)
                .toList();
        Map<Contact, DocumentRank> olderRanks = new LinkedHashMap<>(ranks);
        olderRanks.values().removeIf(rank -> rank.compareTo(ownRank) >= 0);
        if (!sources.isEmpty()) {
            majorityPollCount = trusted ? 0 : majorityPollCount;
            downloadChain(
                    RandomSelection.selectElements(environment.random(), sources, MAX_SOURCE_COUNT)
                            .iterator(),
                    trusted);
        }
        // Once most floodfills have a document, the rest download it. So a few liars draw no uploads.
        if (2 * olderRanks.size() > replyCount && ownRank.version() > 0) {
            transfer.offerChain(olderRanks, holderCount -> {});
        }
    }

    private void downloadChain(Iterator<Map.Entry<Contact, DocumentRank>> sources, boolean trusted) {
        Map.Entry<Contact, DocumentRank> source = sources.next();
        DocumentChain previous = store.findChain();
        downloading = true;
        transfer.downloadChain(source.getKey(), source.getValue(), trusted, () -> {
            downloading = false;
            if (Objects.equals(store.findChain(), previous) && sources.hasNext()) {
                downloadChain(sources, trusted);
            }
        });
    }

    private long getWallMillis() {
        return environment.clock().getWallTimeMillis();
    }
}
