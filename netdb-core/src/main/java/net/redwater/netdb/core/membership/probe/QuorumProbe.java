package net.redwater.netdb.core.membership.probe;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.QueryBudget;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Puts questions to the voters of a table in random order, until their replies {@link SampleProof prove} that a quorum agrees to each, or
 * that none does. A small table is thereby counted exactly. A member that disagrees counts as silent, so a liar gains nothing by that.
 */
public final class QuorumProbe {
    /** The positions in a request, whose reply has one bit for each. */
    public static final int MAX_QUESTION_COUNT = 100;

    private static final int MAX_PENDING_COUNT = 64;

    /** So many members are asked at once, so that silent ones cost a small table no timeout. */
    private static final int MIN_SAMPLE_SIZE = 32;

    /** A {@link Effort#BOUNDED} count asks at most this multiple of the members that it needs if all agree. */
    private static final int BOUNDED_SAMPLE_FACTOR = 3;

    private static final long RETRY_DELAY_MILLIS = 500;
    private static final int MAX_RETRY_COUNT = 5;

    private static final long REPEAT_DELAY_MILLIS = 3000;

    /** A member that has disagreed more often is probably not just late, so the sample grows if that can still prove the quorum. */
    private static final int MAX_AWAITED_REPEAT_COUNT = 2;

    /** A count that starts too early finds that out after so many queries. They are enough to use the whole budget. */
    private static final int MAX_REPEATING_PENDING_COUNT = 16;

    /** What a count spends on members that do not agree. */
    public enum Effort {
        /** It fails unless nearly all agree. */
        BOUNDED,
        /** It asks members until the result is proved, and again after {@code BUSY}, which is neither silence nor an answer (O4). */
        EXHAUSTIVE,
        /** Like {@link #EXHAUSTIVE} until one question is proved. The others then get half as many members again, or that proof would expire. */
        BOUNDED_AFTER_A_PROOF,
        /** Like {@link #EXHAUSTIVE}, but it also asks a member again that disagrees, because that may be about to agree. */
        REPEATING
    }

    private enum Verdict {
        /** The replies so far, and those that are expected, cannot decide the question. */
        NEEDS_SAMPLE,
        /** The expected replies can prove the quorum. */
        NEEDS_REPLIES,
        REACHED,
        FAILED
    }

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

    /** A member that has replied, and agrees only to the {@code agreed} questions so far. */
    private record Disagreement(BitSet agreed, int repeatCount) {}

    private final MembershipContext context;

    /** The sets of voters that are yet to be counted. */
    private final Queue<FloodfillTable> voterTables;

    private final Questions questions;
    private final Predicate<TableReachability> isQuorum;
    private final Consumer<BitSet> callback;
    private final int[] agreementCounts;
    private final int[] failureCounts;
    private final Verdict[] verdicts;

    /** The requests and retry timers, so that those which still wait for the budget end with the count. */
    private final List<Cancellable> pendingWork = new ArrayList<>();

    /** The members that can agree. The first {@code askedCount} are the random sample. */
    private List<Floodfill> population = List.of();

    private LongPredicate isSilent = position -> false;
    private IntPredicate ownAnswers = index -> true;
    private QueryClass queryClass = QueryClass.COUNT;
    private Effort effort = Effort.EXHAUSTIVE;
    private long deadlineMillis = Long.MAX_VALUE;
    private int quorumSize;
    private int maxSampleSize;

    /** The failures that leave no proof within {@code maxSampleSize}. */
    private int fatalFailureCount;

    /** The failures that leave no proof within a {@link Effort#BOUNDED} sample. */
    private int boundedFailureCount;

    private int askedCount;

    /** The agreements and the failures among {@code askedCount} members that prove the quorum, and its absence. */
    private int minAgreementCount;

    private int minFailureCount;

    /** Until this monotonic time, members that disagree are asked again. */
    private long repeatEndMillis;

    private long repeatMillis;

    private final Map<Contact, Disagreement> disagreements = new HashMap<>();

    /** The members whose replies are expected. */
    private final Set<Contact> expectedMembers = new HashSet<>();

    /** The retries that wait until no further member can be asked instead. */
    private final Queue<Runnable> deferredRetries = new ArrayDeque<>();

    /** {@code callback} runs once, with the indexes of the questions for which the agreeing voters of {@code table} satisfy {@code isQuorum}. */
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
        voterTables = new ArrayDeque<>(context.electorate().getVoterTables(table));
        agreementCounts = new int[questions.count()];
        failureCounts = new int[questions.count()];
        verdicts = new Verdict[questions.count()];
        Arrays.fill(verdicts, Verdict.NEEDS_SAMPLE);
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

    /** Returns the time in which the budget allows a query to every member of {@code table}. */
    public static long getRepeatDelayMillis(FloodfillTable table) {
        return (long) (table.size() / QueryBudget.QUERIES_PER_MILLISECOND);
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

    public QuorumProbe setQueryClass(QueryClass newQueryClass) {
        queryClass = newQueryClass;
        return this;
    }

    public QuorumProbe setEffort(Effort newEffort) {
        effort = newEffort;
        return this;
    }

    /**
     * Asks members that disagree again for {@code durationMillis}, or until shortly after the first proof. Each replaces about ten queries
     * that a larger sample would need, and the members that will agree do not depend on the sample.
     */
    public QuorumProbe setRepeatMillis(long durationMillis) {
        repeatMillis = durationMillis;
        return this;
    }

    /** Makes the questions fail that are undecided at the monotonic time {@code newDeadlineMillis}. */
    public QuorumProbe setDeadline(long newDeadlineMillis) {
        deadlineMillis = newDeadlineMillis;
        return this;
    }

    public void sendProbes() {
        FloodfillTable table = voterTables.remove();
        quorumSize = SampleProof.findQuorumSize(table.size(), isQuorum);
        List<Floodfill> members = findAnsweringMembers(table);
        if (effort == Effort.BOUNDED) {
            includeLargerVoterTables(members.size());
        }
        int boundedSampleSize = Math.min(
                members.size(), BOUNDED_SAMPLE_FACTOR * SampleProof.findMinSampleSize(members.size(), quorumSize));
        maxSampleSize = effort == Effort.BOUNDED ? boundedSampleSize : members.size();
        population = new ArrayList<>(members);
        repeatEndMillis = context.getMonotonicMillis() + repeatMillis;
        minAgreementCount = 0;
        minFailureCount = 0;
        boundedFailureCount = computeFatalFailureCount(boundedSampleSize);
        limitSample(maxSampleSize);
        updateThresholds();
        advanceCount();
    }

    private List<Floodfill> findAnsweringMembers(FloodfillTable table) {
        return table.getFloodfills().stream()
                .filter(member -> !isSilent.test(member.getPosition()))
                .toList();
    }

    /**
     * Each set of voters contains the earlier ones, so a population that reaches the quorum of a later set proves it too. That can fail
     * where separate counts succeed, which only a {@link Effort#BOUNDED} count may.
     */
    private void includeLargerVoterTables(int populationSize) {
        while (!voterTables.isEmpty()) {
            FloodfillTable table = voterTables.element();
            int nextQuorumSize = SampleProof.findQuorumSize(table.size(), isQuorum);
            int jointQuorumSize = Math.max(quorumSize, nextQuorumSize);
            int separateSampleSize = SampleProof.findMinSampleSize(populationSize, quorumSize)
                    + SampleProof.findMinSampleSize(findAnsweringMembers(table).size(), nextQuorumSize);
            // Nearer to its threshold a sample grows more with each failure, so the joint one must be clearly smaller.
            if (jointQuorumSize > populationSize
                    || 3 * SampleProof.findMinSampleSize(populationSize, jointQuorumSize) > 2 * separateSampleSize) {
                return;
            }
            quorumSize = jointQuorumSize;
            voterTables.remove();
        }
    }

    private void limitSample(int sampleSize) {
        maxSampleSize = Math.min(maxSampleSize, sampleSize);
        fatalFailureCount = computeFatalFailureCount(maxSampleSize);
    }

    private int computeFatalFailureCount(int sampleSize) {
        return sampleSize + 1 - SampleProof.findMinAgreementCount(population.size(), quorumSize, sampleSize);
    }

    private void updateThresholds() {
        int size = population.size();
        minAgreementCount = SampleProof.findMinAgreementCount(size, quorumSize, askedCount, minAgreementCount);
        minFailureCount = SampleProof.findMinAgreementCount(size, size - quorumSize + 1, askedCount, minFailureCount);
    }

    private void advanceCount() {
        while (true) {
            updateVerdicts();
            List<Verdict> current = Arrays.asList(verdicts);
            if (current.contains(Verdict.REACHED)) {
                repeatEndMillis = Math.min(repeatEndMillis, context.getMonotonicMillis());
            }
            if (effort == Effort.BOUNDED_AFTER_A_PROOF && current.contains(Verdict.REACHED)) {
                effort = Effort.BOUNDED;
                limitSample(askedCount + askedCount / 2);
                continue;
            }
            boolean needsSample = current.contains(Verdict.NEEDS_SAMPLE);
            if (!needsSample && !current.contains(Verdict.NEEDS_REPLIES)) {
                finishCount();
                return;
            }
            if (askedCount == maxSampleSize) {
                while (!deferredRetries.isEmpty()) {
                    pendingWork.add(context.schedule(RETRY_DELAY_MILLIS, deferredRetries.remove()));
                }
                return;
            }
            if (expectedMembers.size() >= (repeatMillis == 0 ? MAX_PENDING_COUNT : MAX_REPEATING_PENDING_COUNT)
                    || !(needsSample || askedCount < MIN_SAMPLE_SIZE)) {
                return;
            }
            Collections.swap(
                    population, askedCount, context.environment().random().nextInt(askedCount, population.size()));
            askMember(population.get(askedCount++).contact());
            updateThresholds();
        }
    }

    /** Replies arrive before timeouts, so a pending query counts against each proof. */
    private void updateVerdicts() {
        boolean expired = context.getMonotonicMillis() >= deadlineMillis;
        for (int index = 0; index < verdicts.length; index++) {
            if (verdicts[index] == Verdict.REACHED || verdicts[index] == Verdict.FAILED) {
                continue;
            }
            if (expired || failureCounts[index] >= Math.min(fatalFailureCount, minFailureCount)) {
                verdicts[index] = Verdict.FAILED;
            } else if (agreementCounts[index] >= minAgreementCount) {
                verdicts[index] = Verdict.REACHED;
            } else {
                verdicts[index] = needsSample(index) ? Verdict.NEEDS_SAMPLE : Verdict.NEEDS_REPLIES;
            }
        }
    }

    private boolean needsSample(int index) {
        int disagreementCount = 0;
        int expectedCount = agreementCounts[index] + expectedMembers.size();
        if (!disagreements.isEmpty()) {
            for (Disagreement disagreement : disagreements.values()) {
                if (!disagreement.agreed().get(index)) {
                    disagreementCount++;
                    expectedCount += disagreement.repeatCount() < MAX_AWAITED_REPEAT_COUNT ? 1 : 0;
                }
            }
        }
        return expectedCount < minAgreementCount
                && (disagreementCount == 0 || failureCounts[index] + disagreementCount < boundedFailureCount);
    }

    private void finishCount() {
        pendingWork.forEach(Cancellable::cancel);
        BitSet reached = new BitSet();
        for (int index = 0; index < verdicts.length; index++) {
            reached.set(index, verdicts[index] == Verdict.REACHED);
        }
        if (reached.isEmpty() || voterTables.isEmpty()) {
            callback.accept(reached);
            return;
        }
        pendingWork.clear();
        expectedMembers.clear();
        deferredRetries.clear();
        disagreements.clear();
        askedCount = 0;
        Arrays.fill(agreementCounts, 0);
        Arrays.fill(failureCounts, 0);
        reached.stream().forEach(index -> verdicts[index] = Verdict.NEEDS_SAMPLE);
        sendProbes();
    }

    private void askMember(Contact member) {
        if (member.getPosition() == context.getOwnPosition()) {
            for (int index = 0; index < questions.count(); index++) {
                int[] counts = ownAnswers.test(index) ? agreementCounts : failureCounts;
                counts[index]++;
            }
        } else {
            expectedMembers.add(member);
            sendRequest(member, new BitSet(), effort == Effort.BOUNDED ? 0 : MAX_RETRY_COUNT);
            pendingWork.add(context.schedule(getLateMillis(), () -> handleLateReply(member)));
        }
    }

    /** Returns when a request that has just been submitted is late, if it gets the whole budget. */
    private long getLateMillis() {
        return RETRY_DELAY_MILLIS
                + (long) (context.channel().countWaitingQueries(queryClass) / QueryBudget.QUERIES_PER_MILLISECOND);
    }

    /** Asks another member instead of waiting for the timeout. A late reply still counts. */
    private void handleLateReply(Contact member) {
        if (!expectedMembers.contains(member)) {
            return;
        }
        if (context.channel().countWaitingQueries(queryClass) > 0) {
            pendingWork.add(context.schedule(getLateMillis(), () -> handleLateReply(member)));
        } else {
            expectedMembers.remove(member);
            advanceCount();
        }
    }

    private void sendRequest(Contact member, BitSet counted, int retryCount) {
        pendingWork.add(context.sendToAll(
                queryClass,
                List.of(member),
                questions.payload(),
                1,
                (response, sendMillis) -> handleResponse(response, member, counted, retryCount)));
    }

    private static void incrementCounts(int[] counts, BitSet indexes) {
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            counts[index]++;
        }
    }

    private boolean lacksOpenQuestion(BitSet agreed) {
        for (int index = agreed.nextClearBit(0); index < verdicts.length; index = agreed.nextClearBit(index + 1)) {
            if (verdicts[index] != Verdict.REACHED && verdicts[index] != Verdict.FAILED) {
                return true;
            }
        }
        return false;
    }

    private void handleResponse(Response response, Contact member, BitSet counted, int retryCount) {
        for (Response.Reply reply : response.replies()) {
            BitSet agreements = questions.decoder().apply(reply.payload()).get(0, questions.count());
            agreements.andNot(counted);
            incrementCounts(agreementCounts, agreements);
            counted.or(agreements);
        }
        expectedMembers.remove(member);
        boolean mayAgreeLater = response.relayBusy()
                || !response.refusals().isEmpty()
                || (effort == Effort.REPEATING && !response.replies().isEmpty());
        Disagreement previous = disagreements.remove(member);
        if (!response.replies().isEmpty()
                && context.getMonotonicMillis() < repeatEndMillis
                && lacksOpenQuestion(counted)) {
            disagreements.put(member, new Disagreement(counted, previous == null ? 0 : previous.repeatCount() + 1));
            pendingWork.add(context.schedule(REPEAT_DELAY_MILLIS, () -> sendRequest(member, counted, retryCount)));
        } else if (mayAgreeLater && retryCount > 0 && counted.cardinality() < questions.count()) {
            deferredRetries.add(() -> sendRequest(member, counted, retryCount - 1));
        } else {

            counted.flip(0, questions.count());
            incrementCounts(failureCounts, counted);
        }
        advanceCount();
    }
}
