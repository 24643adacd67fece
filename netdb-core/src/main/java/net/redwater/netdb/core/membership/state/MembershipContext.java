package net.redwater.netdb.core.membership.state;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.document.DocumentService;
import net.redwater.netdb.core.document.DocumentVote;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.overload.RedundancyBudget;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The collaborators that every part of one router's membership protocol needs. */
public record MembershipContext(
        Environment environment,
        DocumentService documents,
        RouterIdentity identity,
        QueryBudget channel,
        Admission admission,
        RedundancyBudget budget,
        MembershipCache cache,
        NetworkClock clock,
        ClockOffsetEstimator clockOffsets,
        Electorate electorate,
        SharedSettings settings) {

    /** The usual timeout of a membership request. */
    public static final int TIMEOUT_MILLIS = 2000;

    /** Deltas from this many peers are the majority of the largest poll. */
    private static final int MAX_ATTACHMENT_COUNT = 8;

    /** A timeout that fires later than this shows that the router's own thread was stalled. */
    private static final long MAX_TIMER_LAG_MILLIS = 500;

    /** Returns the network with the seeds and the recovery of the latest document. */
    public NetworkDefinition network() {
        return documents.getStore().getNetwork();
    }

    public long getWallMillis() {
        return environment.clock().getWallTimeMillis();
    }

    /**
     * Returns the peers' median time if that is within the tolerated skew of the wall time, and else the wall time. It only aligns the slots in which
     * floodfills edit their rosters; ages, activations and expiry follow the wall time.
     */
    public long getSlotClockMillis() {
        long offsetMillis = clockOffsets.getMedianMillis().orElse(0);
        // A larger offset is for a probe to adopt or refuse. Following it in part would match neither the peers' time
        // nor this one.
        return getWallMillis() - (Math.abs(offsetMillis) <= getParameters().maxClockSkewMillis() ? offsetMillis : 0);
    }

    /** A far larger offset is ignored: it is of the peers that happen to reply, and only a probe may act on it. */
    public long limitToSkew(long offsetMillis) {
        long maxSkewMillis = getParameters().maxClockSkewMillis();
        return Math.abs(offsetMillis) > 2 * maxSkewMillis
                ? 0
                : Math.max(-maxSkewMillis, Math.min(maxSkewMillis, offsetMillis));
    }

    /** Returns whether a peer that does not vouch for its system clock is near enough to count in the peers' median. */
    public boolean isOffsetTolerable(long offsetMillis) {
        return Math.abs(offsetMillis) <= getParameters().maxClockSkewMillis() / 2;
    }

    /** Returns a poll up to the count of the bases that it offers. */
    public ByteWriter createPollWriter(int baseCount) {
        return MembershipMessage.POLL
                .createWriter()
                .writeInt(settings.computeChecksum())
                .writeBytes(new byte[DocumentVote.POLL_PADDING_BYTES])
                .writeU8(baseCount);
    }

    public long getMonotonicMillis() {
        return environment.clock().getMonotonicMillis();
    }

    public CryptoSuite getCrypto() {
        return environment.crypto();
    }

    public NetworkParameters getParameters() {
        return network().parameters();
    }

    public long getOwnPosition() {
        return identity.key().getPosition();
    }

    public Roster getFounders() {
        return cache.getTrustedRoster(getCrypto(), network().founders());
    }

    public boolean isFounder(long position) {
        return getFounders().findMember(position) != null;
    }

    /** Returns whether the network file's recovery removes {@code member}. */
    public boolean isDeclaredLost(Member member) {
        NetworkRecovery recovery = network().recovery();
        return recovery != null && recovery.isLost(member.getKey(), member.activationMillis());
    }

    /** Returns whether {@code roster} has a member that is no founder. */
    public boolean hasLaterMembers(Roster roster) {
        Roster founders = getFounders();
        return !roster.equals(founders)
                && roster.getMembers().stream().anyMatch(member -> founders.findMember(member.getPosition()) == null);
    }

    public Cancellable schedule(long delayMillis, Runnable task) {
        return environment.scheduler().schedule(Math.max(0, delayMillis), task);
    }

    /** Returns whether missing replies to a request sent at {@code sendMillis} may be this router's own fault (O4). */
    public boolean wasStalled(long sendMillis, int timeoutMillis) {
        return wasPaused(sendMillis, timeoutMillis) || admission.getPressure() >= 1;
    }

    /** Returns whether the timeout of a request sent at {@code sendMillis} has fired so late that replies may still be queued. */
    public boolean wasPaused(long sendMillis, int timeoutMillis) {
        return getMonotonicMillis() - sendMillis
                > timeoutMillis + 2 * admission.getTimeoutExtensionMillis() + MAX_TIMER_LAG_MILLIS;
    }

    /** Sends one payload to 1 to 32 {@code peers}, and responds once {@code replyCount} of them have replied. */
    public Cancellable sendToAll(
            List<Contact> peers,
            byte[] payload,
            int replyCount,
            int timeoutMillis,
            Priority priority,
            Consumer<Response> callback) {
        return channel.send(createRequest(peers, payload, replyCount, timeoutMillis, priority), callback);
    }

    /** Like the other overload, for upkeep of {@code queryClass} with the usual timeout. */
    public Cancellable sendToAll(
            QueryClass queryClass,
            List<Contact> peers,
            byte[] payload,
            int replyCount,
            QueryBudget.ResponseListener listener) {
        return channel.send(
                queryClass, createRequest(peers, payload, replyCount, TIMEOUT_MILLIS, Priority.UPKEEP), listener);
    }

    /**
     * Asks the first of {@code sources} for an attachment, and the others in turn if replies are late or refusals. {@code
     * callback} gets an empty array if none arrives.
     */
    public void fetchAttachment(List<Contact> sources, byte[] payload, Priority priority, Consumer<byte[]> callback) {
        List<Request.Target> targets = IntStream.range(0, sources.size())
                .mapToObj(index -> new Request.Target(sources.get(index), payload, index > 0))
                .toList();
        Request request =
                new Request(targets, createRules(sources.size(), 1), 1, null, false, TIMEOUT_MILLIS, priority);
        channel.send(
                request,
                response -> callback.accept(response.replies().stream()
                        .map(Response.Reply::attachment)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(MembershipMessage.EMPTY_PAYLOAD)));
    }

    /** Returns the result of {@code decoder}, or null if its input is malformed: such a reply counts as silence. */
    public <T> @Nullable T decodeOrNull(Supplier<T> decoder) {
        try {
            return decoder.get();
        } catch (MalformedMessageException exception) {
            incrementCounter(
                    "membership_malformed_values", "Membership replies and stored values that failed to parse.");
            return null;
        }
    }

    /** Counters are created on first use, because most routers never need most of them. */
    public void incrementCounter(String name, String help) {
        environment.metrics().getCounter(name, help).increment();
    }

    /** Returns up to {@code count} distinct random elements, in time proportional to {@code count}. */
    public <T> List<T> drawSample(List<T> elements, int count) {
        return RandomSelection.selectElements(environment.random(), elements, count);
    }

    private static Request createRequest(
            List<Contact> peers, byte[] payload, int replyCount, int timeoutMillis, Priority priority) {
        List<Request.Target> targets = Request.Target.createAll(peers, payload);
        List<Request.CompletionRule> rules = createRules(peers.size(), replyCount);
        int attachmentLimit = Math.min(peers.size(), MAX_ATTACHMENT_COUNT);
        return new Request(targets, rules, attachmentLimit, null, false, timeoutMillis, priority);
    }

    private static List<Request.CompletionRule> createRules(int targetCount, int replyCount) {
        return replyCount >= targetCount
                ? List.of()
                : List.of(new Request.CompletionRule(-1 >>> (Integer.SIZE - targetCount), replyCount));
    }
}
