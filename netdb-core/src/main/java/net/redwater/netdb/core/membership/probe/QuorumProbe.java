package net.redwater.netdb.core.membership.probe;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Puts questions to the members of a table, until a quorum has agreed to each or cannot any more. Unlike a poll's sample, the count
 * is exact. A member that disagrees counts as silent, so a liar gains nothing by that.
 */
public final class QuorumProbe {
    /** The positions in a request, whose reply has one bit for each. */
    public static final int MAX_QUESTION_COUNT = 100;

    private static final int MAX_PENDING_COUNT = 64;
    private static final int INITIAL_SAMPLE_SIZE = 16;
    private static final int SAMPLE_GROWTH_FACTOR = 4;
    private static final long REPEAT_DELAY_MILLIS_PER_MEMBER = 20;
    private static final long RETRY_DELAY_MILLIS = 500;
    private static final int MAX_RETRY_COUNT = 5;

    /**
     * A request, and how to read its replies.
     *
     * @param count the number of questions in {@code payload}
     * @param decoder returns the indexes of the questions to which a reply agrees
     */
    public record Questions(byte[] payload, int count, Function<byte[], BitSet> decoder) {
        /** Returns one question of {@code type} for each of 1 to {@link #MAX_QUESTION_COUNT} {@code positions}. */
        public static Questions create(MembershipMessage type, List<Long> positions) {
            ByteWriter writer = type.createWriter();
            positions.forEach(writer::writeLong);
            return new Questions(writer.toByteArray(), positions.size(), BitSet::valueOf);
        }
    }

    private final MembershipContext context;
    private final Questions questions;
    private final Predicate<TableReachability> isQuorum;
    private final Consumer<BitSet> callback;
    /** The whole table, with this floodfill, in random order. */
    private final List<Floodfill> members;

    private final int[] agreementCounts;
    private final int[] failureCounts;
    private LongPredicate isSilent = position -> false;
    private IntPredicate ownAnswers = index -> true;
    private boolean retriesDisagreements;
    private int sampleSize;
    private int askedCount;
    private int pendingCount;
    private boolean finished;

    /** {@code callback} runs once, with the indexes of the questions for which the agreeing members of {@code table} satisfy {@code isQuorum}. */
    public QuorumProbe(
            MembershipContext context,
            FloodfillTable table,
            Questions questions,
            Predicate<TableReachability> isQuorum,
            Consumer<BitSet> callback) {
        this.context = context;
        this.questions = questions;
        this.isQuorum = isQuorum;
        this.callback = callback;
        members = context.drawSample(table.getFloodfills(), table.size());
        agreementCounts = new int[questions.count()];
        failureCounts = new int[questions.count()];
        sampleSize = members.size();
    }

    /** Returns the question whether a member lists this floodfill, and has not prepared its removal. */
    public static Questions createRetentionCheck(MembershipContext context) {
        return new Questions(
                MembershipMessage.PROBE
                        .createWriter()
                        .writeLong(context.getOwnPosition())
                        .toByteArray(),
                1,
                reply -> BitSet.valueOf(new long[] {reply.length > 1 ? 1 : 0}));
    }

    /**
     * Counts in {@code table}, and then in its subset {@code reducedTable} if that is smaller. {@code callback} runs once, with the
     * indexes of the questions that have both quorums.
     */
    public static void countInBothTables(
            FloodfillTable table,
            FloodfillTable reducedTable,
            BiFunction<FloodfillTable, Consumer<BitSet>, QuorumProbe> probeFactory,
            Consumer<BitSet> callback) {
        Consumer<BitSet> firstCallback = reached -> {
            if (reached.isEmpty() || reducedTable.size() == table.size()) {
                callback.accept(reached);
                return;
            }
            Consumer<BitSet> secondCallback = alsoReached -> {
                reached.and(alsoReached);
                callback.accept(reached);
            };
            probeFactory.apply(reducedTable, secondCallback).sendProbes();
        };
        probeFactory.apply(table, firstCallback).sendProbes();
    }

    /** Returns the delay between two counts of {@code table} that limits a floodfill to 50 requests a second. */
    public static long getRepeatDelayMillis(FloodfillTable table) {
        return REPEAT_DELAY_MILLIS_PER_MEMBER * table.size();
    }

    /** Answers the questions of {@link Questions#create}, whose positions {@code reader} has. */
    public static void sendReply(IncomingRequest request, ByteReader reader, LongPredicate agrees) {
        BitSet agreements = new BitSet();
        int count = 0;
        do {
            agreements.set(count, agrees.test(reader.readLong()));
        } while (++count < MAX_QUESTION_COUNT && reader.getRemaining() > 0);
        reader.requireEnd();
        request.reply(Arrays.copyOf(agreements.toByteArray(), (count + Byte.SIZE - 1) / Byte.SIZE), null);
    }

    public static void sendReply(IncomingRequest request, boolean agrees) {
        request.reply(new byte[] {(byte) (agrees ? 1 : 0)}, null);
    }

    /** Counts the members that {@code newIsSilent} accepts as failed, without waiting for their timeouts. That includes this floodfill. */
    public QuorumProbe skipMembers(LongPredicate newIsSilent) {
        isSilent = newIsSilent;
        return this;
    }

    /** Makes this floodfill agree only to the questions whose indexes {@code newOwnAnswers} accepts, instead of to all. */
    public QuorumProbe setOwnAnswers(IntPredicate newOwnAnswers) {
        ownAnswers = newOwnAnswers;
        return this;
    }

    /** Asks a member again while it disagrees, as after {@code BUSY}, because it may be about to agree. */
    public QuorumProbe retryDisagreements() {
        retriesDisagreements = true;
        return this;
    }

    /** If {@code allowed}, lets a sample decide by a wide margin. A count that is repeated until it succeeds must be exact. */
    public QuorumProbe allowSample(boolean allowed) {
        sampleSize = allowed ? Math.min(members.size(), INITIAL_SAMPLE_SIZE) : members.size();
        return this;
    }

    public void sendProbes() {
        while (!finished) {
            if (IntStream.range(0, questions.count()).allMatch(this::isDecided)) {
                finishCount();
            } else if (askedCount < sampleSize && pendingCount < MAX_PENDING_COUNT) {
                askMember(members.get(askedCount++).contact());
            } else if (sampleSize < members.size()
                    && IntStream.of(failureCounts).anyMatch(count -> !isSampleSufficient(count))) {
                sampleSize = Math.min(members.size(), sampleSize * SAMPLE_GROWTH_FACTOR);
            } else {
                return;
            }
        }
    }

    private boolean isDecided(int index) {
        return isReached(agreementCounts[index])
                || !isQuorum.test(new TableReachability(members.size(), failureCounts[index]));
    }

    private boolean isReached(int agreementCount) {
        return isQuorum.test(new TableReachability(members.size(), members.size() - agreementCount))
                || isSampleSufficient(sampleSize - agreementCount);
    }

    /** The margin is two standard deviations or more. */
    private boolean isSampleSufficient(int failureCount) {
        return isQuorum.test(new TableReachability(sampleSize, failureCount + (int) Math.sqrt(sampleSize)));
    }

    private void finishCount() {
        finished = true;
        BitSet reached = new BitSet();
        for (int index = 0; index < agreementCounts.length; index++) {
            reached.set(index, isReached(agreementCounts[index]));
        }
        callback.accept(reached);
    }

    private void askMember(Contact member) {
        if (isSilent.test(member.getPosition())) {
            Arrays.setAll(failureCounts, index -> failureCounts[index] + 1);
        } else if (member.getPosition() == context.getOwnPosition()) {
            for (int index = 0; index < questions.count(); index++) {
                int[] counts = ownAnswers.test(index) ? agreementCounts : failureCounts;
                counts[index]++;
            }
        } else {
            pendingCount++;
            sendRequest(member, new BitSet(), MAX_RETRY_COUNT);
        }
    }

    private void sendRequest(Contact member, BitSet counted, int retryCount) {
        context.sendToAll(
                List.of(member),
                questions.payload(),
                1,
                MembershipContext.TIMEOUT_MILLIS,
                Priority.UPKEEP,
                response -> handleResponse(response, member, counted, retryCount));
    }

    /** {@code BUSY} is neither silence nor an answer (O4), so the member is asked again. */
    private void handleResponse(Response response, Contact member, BitSet counted, int retryCount) {
        if (finished) {
            return;
        }
        for (Response.Reply reply : response.replies()) {
            BitSet agreements = questions.decoder().apply(reply.payload()).get(0, questions.count());
            agreements.andNot(counted);
            agreements.stream().forEach(index -> agreementCounts[index]++);
            counted.or(agreements);
        }
        boolean mayAgreeLater = !response.refusals().isEmpty()
                || (retriesDisagreements && !response.replies().isEmpty());
        if (mayAgreeLater && retryCount > 0 && counted.cardinality() < questions.count()) {
            context.schedule(RETRY_DELAY_MILLIS, () -> {
                if (!finished) {
                    sendRequest(member, counted, retryCount - 1);
                }
            });
        } else {
            pendingCount--;
            counted.flip(0, questions.count());
            counted.stream().forEach(index -> failureCounts[index]++);
        }
        sendProbes();
    }
}
