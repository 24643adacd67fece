package net.redwater.netdb.core.membership.admission;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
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
    private static final long RECHECK_MILLIS = Duration.ofMinutes(10).toMillis();

    /** A poll of voters that lag by a slot can undo the replacement of an entry. Floodfills admit it again once its gossip has ended. */
    private static final long REPLACEMENT_RECHECK_MILLIS = 2 * SlotSchedule.GOSSIP_MILLIS;

    /** Discarding an age cannot be undone, so one unlucky sample must not cause it. */
    private static final int MAX_AGE_REFUSAL_COUNT = 4;

    private final MembershipContext context;
    private final LocalRoster local;
    private final Member member;
    private final byte[] payload;
    private final Backoff backoff;
    private final Runnable ageRefusalListener;
    private final Consumer<AdmissionVerdict> probeListener;
    private Cancellable pendingWork = Cancellable.NONE;

    private int ageRefusalCount;
    private boolean admitted;

    /** {@code ageRefusalListener} runs, and announcing ends, when the floodfills keep refusing the opt-in time. {@code probeListener} gets each majority for {@code PROBING} or {@code ADMITTED}. */
    Announcer(
            MembershipContext context,
            LocalRoster local,
            Member member,
            Runnable ageRefusalListener,
            Consumer<AdmissionVerdict> probeListener) {
        this.probeListener = probeListener;
        this.context = context;
        this.local = local;
        this.member = member;
        backoff = new Backoff(context.environment().random(), MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
        this.ageRefusalListener = ageRefusalListener;
        Announcement announcement =
                Announcement.sign(context.getCrypto(), context.getParameters().networkId(), context.identity(), member);
        payload = MembershipMessage.ANNOUNCE
                .createWriter()
                .writeBytes(announcement.encoding())
                .toByteArray();
    }

    /** Returns whether most of the latest sample had admitted the announcement. */
    boolean isAdmitted() {
        return admitted;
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
        admitted = hasMajority(response, AdmissionVerdict.ADMITTED);
        if (admitted || hasMajority(response, AdmissionVerdict.PROBING)) {
            probeListener.accept(admitted ? AdmissionVerdict.ADMITTED : AdmissionVerdict.PROBING);
        }
        ageRefusalCount = hasMajority(response, AdmissionVerdict.UNKNOWN_AGE) ? ageRefusalCount + 1 : 0;
        if (ageRefusalCount == MAX_AGE_REFUSAL_COUNT) {
            ageRefusalListener.run();
            return;
        }
        long recheckMillis = member.hasSameTimes(local.getRoster().findMember(member.getKey()))
                ? REPLACEMENT_RECHECK_MILLIS
                : RECHECK_MILLIS;
        pendingWork =
                context.schedule(admitted ? recheckMillis : backoff.generateDelayMillis(), this::sendAnnouncement);
    }

    private boolean hasMajority(Response response, AdmissionVerdict verdict) {
        long verdictCount = response.replies().stream()
                .filter(reply -> Arrays.equals(reply.payload(), verdict.encode()))
                .count();
        return 2 * verdictCount > response.replies().size();
    }
}
