package net.redwater.netdb.core.membership.admission;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.membership.state.ProtocolVersions;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** This router's own entry: what it claims, and how that follows from the operator's choice and the majority's roster. */
public final class Enrollment {
    /** A poll that begins this long before the activation, or later, follows every floodfill's last slot for the listing. */
    private static final long MISSED_LISTING_LEAD_MILLIS =
            SlotSchedule.MIN_LISTING_LEAD_MILLIS - SlotSchedule.SLOT_MILLIS / 2;

    /** A roster of up to this size has so few pages that all of its entries may change together. */
    private static final int MAX_SMALL_ROSTER_SIZE = 100;

    /**
     * The mean time between changed entries when all floodfills of a larger roster are upgraded together. The changes between two polls
     * must fit a sketch, or each poll downloads the rosters of most voters. See journal/protocol-versions.md.
     */
    private static final long EXTENSION_CHANGE_INTERVAL_MILLIS = 2000;

    private record StoredEntry(boolean optedOut, Member member) {
        static StoredEntry decode(byte[] bytes) {
            ByteReader reader = new ByteReader(bytes);
            return new StoredEntry(reader.readBoolean(), Member.read(reader));
        }

        byte[] encode() {
            return member.write(new ByteWriter().writeBoolean(optedOut)).toByteArray();
        }
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final MembershipStore store;
    private final ProtocolVersions versions;
    private final Runnable ageListener;
    private final VerdictHistory verdicts = new VerdictHistory();
    private @Nullable Endpoint requestedEndpoint;
    private @Nullable Member entry;
    private @Nullable Announcer announcer;
    private OptionalLong extensionChangeMillis = OptionalLong.empty();
    private long entryId;
    private boolean optedOut;
    private boolean entryUnsaved;
    private boolean ageQueryPending;

    /** {@code ageListener} runs when a query for this router's own age has ended, so that the entry can be reconciled. */
    public Enrollment(
            MembershipContext context,
            LocalRoster local,
            MembershipStore store,
            ProtocolVersions versions,
            Runnable ageListener) {
        this.versions = versions;
        this.ageListener = ageListener;
        this.context = context;
        this.local = local;
        this.store = store;
    }

    public void load() {
        for (StoredEntry stored : store.load(MembershipStore.RowKind.OWN_ENTRY, StoredEntry::decode)) {
            // The database may be from a run with another identity.
            if (stored.member().getKey().equals(context.identity().key())) {
                entry = stored.member();
                entryId = entry.computeId(context.getCrypto());
                optedOut |= stored.optedOut() && requestedEndpoint == null;
            }
        }
    }

    public void optIn(Endpoint endpoint) {
        requestedEndpoint = endpoint;
        setOptedOut(false);
    }

    /** The entry is kept, so a router that opts in again soon keeps its age. */
    public void optOut() {
        requestedEndpoint = null;
        setOptedOut(true);
    }

    public boolean isOptedOut() {
        return optedOut;
    }

    public boolean isOptedIn() {
        return !optedOut && (entry != null || requestedEndpoint != null);
    }

    /** Returns the latest entry that this router has claimed, even if it has opted out since. */
    public @Nullable Member getEntry() {
        return entry;
    }

    /** Returns the ID that this router confirms in probes. */
    public long getClaimedId() {
        return optedOut ? 0 : entryId;
    }

    /** Returns whether the floodfills should have listed this router by {@code slotMillis}, and its roster does not show it. */
    public boolean isListingDue(long slotMillis) {
        return entry != null
                && announcer != null
                && announcer.isAdmitted()
                && entry.activationMillis() - SlotSchedule.LISTING_LEAD_MILLIS <= slotMillis;
    }

    /** Returns the announced endpoint, if the floodfills keep probing it and never get an answer from there. */
    public @Nullable Endpoint findUnreachableEndpoint() {
        return entry != null && announcer != null && verdicts.isUnreachable()
                ? entry.getContact().endpoint()
                : null;
    }

    /** Returns the limit for which the floodfills keep refusing this router's entry, as a sentence for the operator. */
    public @Nullable String findRefusalReason() {
        return announcer == null ? null : verdicts.findRefusalReason();
    }

    /** Brings the entry in line with the roster, and announces it if the roster lacks it. */
    public void reconcileEntry() {
        Member listed = local.getRoster().findMember(context.identity().key());
        if (entry == null && listed != null) {
            setEntry(listed);
        }
        if (entryUnsaved) {
            saveEntry();
        }
        // A listed router corrects its versions even if it is too old, or a joint downgrade would never show.
        if (!isOptedIn() || (listed == null && versions.isUpgradeRequired())) {
            stopAnnouncing();
        } else if (entry == null && local.isFresh() && local.hasRunBefore()) {
            recoverAge();
        } else if (local.isFresh() || hasMoved(listed)) {
            Member desired = listed == null
                    ? scheduleActivation(entry == null ? createEntry(context.getWallMillis()) : entry)
                    : listed;
            if (requestedEndpoint != null) {
                desired = desired.withContact(Contact.of(context.identity(), requestedEndpoint));
            }
            if (!desired.equals(listed) || !isExtensionChangeDeferred(desired)) {
                desired = desired.withExtensions(versions.getOwnExtensions());
            }
            setEntry(desired);
            if (desired.equals(listed)) {
                verdicts.clear();
                stopAnnouncing();
            } else if (announcer == null) {
                announcer = new Announcer(context, local, desired, this::restartProbation, verdicts::addVerdict);
                announcer.sendAnnouncement();
            }
        }
    }

    /** Returns whether the announcement that would change only the extensions of {@code listed} must wait for its random time. */
    private boolean isExtensionChangeDeferred(Member listed) {
        Member desired = listed.withExtensions(versions.getOwnExtensions());
        int rosterSize = local.getRoster().size();
        if (rosterSize <= MAX_SMALL_ROSTER_SIZE || desired.equals(listed) || desired.equals(entry)) {
            return false;
        }
        if (extensionChangeMillis.isEmpty()) {
            extensionChangeMillis = OptionalLong.of(context.getMonotonicMillis()
                    + context.environment().random().nextLong(rosterSize * EXTENSION_CHANGE_INTERVAL_MILLIS));
        }
        return context.getMonotonicMillis() < extensionChangeMillis.getAsLong();
    }

    /** The entry may have been lost with the disk. Liars gain little by a false time, whose refusal starts a new probation. */
    private void recoverAge() {
        if (ageQueryPending || local.getTable().size() == 0) {
            return;
        }
        FloodfillTable table = local.getTable();
        List<Contact> seniors = table.drawContacts(
                context.environment().random(), AgeQuery.MAX_PEER_COUNT, peer -> table.isSenior(peer.getPosition()));
        ageQueryPending = true;
        AgeQuery.sendQuery(context, seniors, context.identity().key(), times -> {
            ageQueryPending = false;
            if (entry == null && requestedEndpoint != null && !times.isEmpty()) {
                Member founder =
                        context.getFounders().findMember(context.identity().key());
                setEntry(founder == null ? createEntry(selectOptInMillis(times)) : founder);
                ageListener.run();
            }
        });
    }

    /** Returns the past time that most of the peers report, if at least two do, and else the present. */
    private long selectOptInMillis(List<Long> times) {
        long wallMillis = context.getWallMillis();
        return times.stream()
                .filter(millis -> millis >= 0 && millis < wallMillis && Collections.frequency(times, millis) >= 2)
                .max(Comparator.comparingInt(millis -> Collections.frequency(times, millis)))
                .orElse(wallMillis);
    }

    /** If most floodfills have moved, no poll succeeds until they have announced it. An address change alters no replica group. */
    private boolean hasMoved(@Nullable Member listed) {
        return listed != null
                && requestedEndpoint != null
                && !local.lacksTable()
                && !requestedEndpoint.equals(listed.getContact().endpoint());
    }

    /** Postpones the activation if a poll has shown that its listing was missed, or if too little time is left for everyone to learn of it (R8). */
    private Member scheduleActivation(Member member) {
        long nowMillis = context.getSlotClockMillis();
        long noticeMillis = announcer != null && announcer.isAdmitted()
                ? Math.max(0, MISSED_LISTING_LEAD_MILLIS - local.getAgeMillis())
                : SlotSchedule.LISTING_LEAD_MILLIS;
        return member.activationMillis() > nowMillis + noticeMillis
                ? member
                : new Member(member.floodfill(), SlotSchedule.getEarliestActivationMillis(nowMillis));
    }

    private Member createEntry(long optInMillis) {
        Contact contact = entry == null
                ? Contact.of(context.identity(), Objects.requireNonNull(requestedEndpoint))
                : entry.getContact();

        long probationEndMillis =
                SlotSchedule.roundUpToSlot(optInMillis + context.getParameters().probationMillis());
        return new Member(
                new Floodfill(contact, optInMillis),
                Math.max(probationEndMillis, SlotSchedule.getEarliestActivationMillis(context.getSlotClockMillis())));
    }

    private void restartProbation() {
        stopAnnouncing();
        if (local.isFresh() && local.getRoster().findMember(context.identity().key()) == null) {
            setEntry(createEntry(context.getWallMillis()));
            reconcileEntry();
        }
    }

    private void setEntry(Member member) {
        if (!member.equals(entry)) {
            stopAnnouncing();
            entry = member;
            entryId = member.computeId(context.getCrypto());
            saveEntry();
        }
    }

    private void setOptedOut(boolean nowOptedOut) {
        if (optedOut != nowOptedOut) {
            optedOut = nowOptedOut;
            saveEntry();
        }
    }

    /** A stored entry shows the next start that the roster was confirmed, so it is stored only after that. */
    private void saveEntry() {
        entryUnsaved = local.lacksTable() || local.isErased();
        if (entry != null && !entryUnsaved) {
            store.put(MembershipStore.RowKind.OWN_ENTRY, 0, new StoredEntry(optedOut, entry).encode());
        }
    }

    private void stopAnnouncing() {
        if (announcer != null) {
            announcer.cancel();
            announcer = null;
        }
    }
}
