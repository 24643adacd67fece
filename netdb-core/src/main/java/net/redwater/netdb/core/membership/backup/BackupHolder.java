package net.redwater.netdb.core.membership.backup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;

/** A floodfill's part: it keeps the founders' backups, and keeps offering them, also to a founder that has been removed. */
public final class BackupHolder {
    /** Any further founders get the roster from these, by a poll. */
    private static final int MAX_FOUNDER_COUNT = 16;

    private static final long MIN_INTERVAL_MILLIS = 1000;

    /** Bounds what all floodfills together send to one founder. */
    private static final int MAX_NETWORK_REQUESTS_PER_SECOND = 2;

    private final MembershipContext context;
    private final LocalRoster local;
    private final MembershipStore store;
    private final List<Contact> founders;
    private final Map<Long, RosterBackup> backupsByPosition = new HashMap<>();
    private long nextRequestMillis = Long.MIN_VALUE;
    private int founderIndex;

    public BackupHolder(MembershipContext context, LocalRoster local, MembershipStore store) {
        this.context = context;
        this.local = local;
        this.store = store;
        founders = context.network().founders().stream()
                .limit(MAX_FOUNDER_COUNT)
                .map(Floodfill::contact)
                .filter(founder -> founder.getPosition() != context.getOwnPosition())
                .toList();
        founderIndex = Math.floorMod(context.getOwnPosition(), MAX_FOUNDER_COUNT);
    }

    public void load() {
        store.load(MembershipStore.RowKind.ROSTER_BACKUP, RosterBackup::decode)
                .forEach(backup -> backupsByPosition.put(backup.founderPosition(), backup));
    }

    /** Returns whether the founder at {@code position} has known later members, and has not reported that they have all left. */
    public boolean hasBackup(long position) {
        return backupsByPosition.containsKey(position);
    }

    /** Tells the founders that this volunteer has lost its roster and their backups, so that they do not wait for it. */
    public void reportRosterLoss() {
        if (!context.isFounder(context.getOwnPosition()) && !founders.isEmpty()) {
            byte[] payload = MembershipMessage.REPORT_ROSTER_LOSS.createWriter().toByteArray();
            context.sendToAll(
                    founders,
                    payload,
                    founders.size(),
                    MembershipContext.TIMEOUT_MILLIS,
                    Priority.UPKEEP,
                    response -> {});
        }
    }

    /** Sends the next founder its request, if that is due. */
    public void handleTick() {
        long nowMillis = context.getMonotonicMillis();
        if (nowMillis < nextRequestMillis || founders.isEmpty()) {
            return;
        }
        Roster roster = local.getRoster();
        long intervalMillis = 1000L * roster.size() / founders.size() / MAX_NETWORK_REQUESTS_PER_SECOND;
        // The position gives each floodfill its own phase, also if all have started together.
        nextRequestMillis = intervalMillis <= MIN_INTERVAL_MILLIS
                ? nowMillis
                : nowMillis
                        + intervalMillis
                        - Math.floorMod(nowMillis + (context.getOwnPosition() >>> 8), intervalMillis);
        if (!backupsByPosition.isEmpty() || context.hasLaterMembers(roster)) {
            founderIndex = (founderIndex + 1) % founders.size();
            sendRequest(founders.get(founderIndex), () -> founders.forEach(founder -> sendRequest(founder, () -> {})));
        }
    }

    private void sendRequest(Contact founder, Runnable lossListener) {
        long position = founder.getPosition();
        RosterBackup held = backupsByPosition.get(position);
        Member listed = local.getRoster().findMember(position);
        if (held == null && listed == null) {
            return;
        }
        byte[] payload = MembershipMessage.SYNC_BACKUP
                .createWriter()
                .writeLong(context.getOwnPosition())
                .writeLong(held == null ? RosterBackup.NO_CONTENT_ID : held.contentId())
                .writeLong(held == null ? 0 : held.issueWallMillis())
                .toByteArray();
        List<Request.Target> targets =
                Request.Target.createAll(List.of(listed == null ? founder : listed.getContact()), payload);
        context.channel()
                .send(
                        new Request(
                                targets,
                                List.of(),
                                1,
                                held == null ? null : held.encode(),
                                true,
                                MembershipContext.TIMEOUT_MILLIS),
                        response -> response.replies().forEach(reply -> handleReply(position, reply, lossListener)));
    }

    private void handleReply(long position, Response.Reply reply, Runnable lossListener) {
        byte[] attachment = reply.attachment();
        if (BackupVerdict.RESTORING.matchesReply(reply)) {
            lossListener.run();
        } else if (BackupVerdict.DELETE.matchesReply(reply) && backupsByPosition.remove(position) != null) {
            store.delete(MembershipStore.RowKind.ROSTER_BACKUP, position);
        } else if (attachment != null) {
            RosterBackup backup = context.decodeOrNull(() -> RosterBackup.decode(attachment));
            if (backup != null && backup.founderPosition() == position) {
                backupsByPosition.put(position, backup);
                store.put(MembershipStore.RowKind.ROSTER_BACKUP, position, attachment);
            }
        }
    }
}
