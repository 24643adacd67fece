package net.redwater.netdb.core.membership.admission;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;

/** Sends one announcement to random floodfills until most of a sample have admitted it, and checks that now and then. */
final class Announcer {
    private static final int PEER_COUNT = 8;

    private static final long MIN_RETRY_MILLIS = 2000;
    private static final long MAX_RETRY_MILLIS = 16_000;

    /**
     * Checks of an admission start early, because a better ticket can displace it. A poll of voters that lag by a slot can also undo the
     * replacement of an entry, which floodfills admit again once its gossip has ended.
     */
    private static final long MIN_RECHECK_MILLIS = 2 * SlotSchedule.GOSSIP_MILLIS;

    private static final long MAX_RECHECK_MILLIS = Duration.ofMinutes(10).toMillis();

    /** Discarding an age cannot be undone, so one unlucky sample must not cause it. */
    private static final int MAX_AGE_REFUSAL_COUNT = 4;

    /** Floodfills that defer an announcement may still admit it from gossip, so it is sent once more. */
    private static final int MAX_DEFERRAL_COUNT = 2;

    private final MembershipContext context;
    private final LocalRoster local;
    private final Member member;
    private final byte[] payload;
    private final Backoff backoff;
    private final long startMillis;
    private final Runnable restartListener;
    private final Consumer<AdmissionVerdict> verdictListener;
    private Cancellable pendingWork = Cancellable.NONE;

    /** The verdict of most of the latest sample, and how many samples in a row have had it. */
    private AdmissionVerdict verdict = AdmissionVerdict.BUSY;

    private int repeatCount;

    /** {@code restartListener} runs, and announcing ends, when only a new probation can be admitted. {@code verdictListener} gets the verdict of each sample. */
    Announcer(
            MembershipContext context,
            LocalRoster local,
            Member member,
            Runnable restartListener,
            Consumer<AdmissionVerdict> verdictListener) {
        this.verdictListener = verdictListener;
        this.context = context;
        this.local = local;
        this.member = member;
        backoff = new Backoff(context.environment().random(), MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
        this.restartListener = restartListener;
        startMillis = context.getMonotonicMillis();
        Announcement announcement =
                Announcement.sign(context.getCrypto(), context.getParameters().networkId(), context.identity(), member);
        payload = MembershipMessage.ANNOUNCE
                .createWriter()
                .writeBytes(announcement.encoding())
                .toByteArray();
    }

    /** Returns whether most of the latest sample had admitted the announcement. */
    boolean isAdmitted() {
        return verdict == AdmissionVerdict.ADMITTED;
    }

    void sendAnnouncement() {
        List<Contact> peers =
                PeerSample.draw(context, local.getTable(), PEER_COUNT).peers();
        pendingWork = peers.isEmpty()
                ? context.schedule(MAX_RETRY_MILLIS, this::sendAnnouncement)
                : context.sendToAll(
                        peers,
                        payload,
                        peers.size(),
                        MembershipContext.TIMEOUT_MILLIS,
                        Priority.FIRST_ATTEMPT,
                        this::handleResponse);
    }

    void cancel() {
        pendingWork.cancel();
    }

    private void handleResponse(Response response) {
        AdmissionVerdict majorityVerdict = Stream.of(AdmissionVerdict.values())
                .filter(each -> hasMajority(response, each))
                .findFirst()
                .orElse(AdmissionVerdict.BUSY);
        repeatCount = majorityVerdict == verdict ? repeatCount + 1 : 1;
        verdict = majorityVerdict;
        verdictListener.accept(verdict);
        if (needsNewProbation()) {
            restartListener.run();
        } else {
            pendingWork = context.schedule(generateDelayMillis(), this::sendAnnouncement);
        }
    }

    /** A deferred volunteer with an age to lose announces a later activation instead, once this one has been missed. */
    private boolean needsNewProbation() {
        return switch (verdict) {
            case UNKNOWN_AGE -> repeatCount >= MAX_AGE_REFUSAL_COUNT;
            case DEFERRED -> repeatCount >= MAX_DEFERRAL_COUNT && AdmissionPolicy.isOptInRecent(context, member);
            default -> false;
        };
    }

    private long generateDelayMillis() {
        return switch (verdict) {
            case ADMITTED -> getRecheckDelayMillis();
            case DEFERRED ->
                SlotSchedule.SLOT_MILLIS + context.environment().random().nextLong(SlotSchedule.SLOT_MILLIS / 2);
            default -> backoff.generateDelayMillis();
        };
    }

    /**
     * From the time of the listing on, polls show the outcome. A check would give an entry that has missed it to further floodfills, which
     * would then refuse its replacement until its gossip has ended.
     */
    private long getRecheckDelayMillis() {
        if (member.hasSameTimes(local.getRoster().findMember(member.getKey()))) {
            return MIN_RECHECK_MILLIS;
        }
        long delayMillis =
                Math.min(MAX_RECHECK_MILLIS, Math.max(MIN_RECHECK_MILLIS, context.getMonotonicMillis() - startMillis));
        long listingMillis = member.activationMillis() - SlotSchedule.LISTING_LEAD_MILLIS;
        return context.getSlotClockMillis() + delayMillis < listingMillis ? delayMillis : MAX_RECHECK_MILLIS;
    }

    private static boolean hasMajority(Response response, AdmissionVerdict verdict) {
        long verdictCount = response.replies().stream()
                .filter(reply -> Arrays.equals(reply.payload(), verdict.encode()))
                .count();
        return 2 * verdictCount > response.replies().size();
    }
}
