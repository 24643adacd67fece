package net.redwater.netdb.core.membership.admission;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.record.RecordKey;
import org.jspecify.annotations.Nullable;

/** Checks the times in an announced entry. Age decides seniority, so it is never taken from the announcer alone. */
public final class AdmissionPolicy {
    private final MembershipContext context;
    private final LocalRoster local;
    private final CandidateRegistry candidates;
    private final FormerMembers formerMembers;
    private final EvictedMembers evictedMembers;
    private final Roster founders;

    public AdmissionPolicy(
            MembershipContext context,
            LocalRoster local,
            CandidateRegistry candidates,
            FormerMembers formerMembers,
            EvictedMembers evictedMembers) {
        this.context = context;
        this.local = local;
        this.candidates = candidates;
        this.formerMembers = formerMembers;
        this.evictedMembers = evictedMembers;
        founders = context.getFounders();
    }

    /** Returns the final verdict on {@code member}, or {@code PROBING} if it depends on a signature and a probe. */
    AdmissionVerdict evaluateMember(Member member) {
        Member listed = local.getRoster().findMember(member.getPosition());
        Member candidate = candidates.findMember(member.getPosition());
        if (listed == null && evictedMembers.isBanned(member.getPosition())) {
            return AdmissionVerdict.EVICTED;
        }
        if (member.equals(candidate)) {
            return candidates.holdsSlot(member) ? AdmissionVerdict.ADMITTED : AdmissionVerdict.DEFERRED;
        }
        if (candidate == null && member.equals(listed)) {
            return AdmissionVerdict.ADMITTED;
        }
        if (hasOtherKey(listed, member) || hasOtherKey(candidate, member)) {
            return AdmissionVerdict.INVALID;
        }
        if (member.hasSameTimes(listed)) {
            return AdmissionVerdict.PROBING;
        }
        OptionalLong probationEnd = findProbationEnd(member);
        if (probationEnd.isEmpty()) {
            return AdmissionVerdict.UNKNOWN_AGE;
        }
        return isActivationValid(member.activationMillis(), probationEnd.getAsLong())
                ? AdmissionVerdict.PROBING
                : AdmissionVerdict.INVALID;
    }

    /** Returns the earliest activation that the claimed opt-in time allows, or nothing if that time is not credible. */
    private OptionalLong findProbationEnd(Member member) {
        long endMillis = member.getOptInMillis() + context.getParameters().probationMillis();
        for (Member known : findKnownEntries(member.getKey())) {
            if (known.getOptInMillis() == member.getOptInMillis()) {
                return OptionalLong.of(Math.min(endMillis, known.activationMillis()));
            }
        }
        return isOptInRecent(context, member) ? OptionalLong.of(endMillis) : OptionalLong.empty();
    }

    /** Returns whether anyone may claim the opt-in time of {@code member}, so that it has no age to lose. */
    static boolean isOptInRecent(MembershipContext context, Member member) {
        return Math.abs(context.getWallMillis() - member.getOptInMillis()) <= getToleranceMillis(context);
    }

    /** Returns the entries of {@code routerKey} whose times this floodfill has verified. */
    List<Member> findKnownEntries(RecordKey routerKey) {
        long position = routerKey.getPosition();
        return Stream.of(
                        founders.findMember(position),
                        local.getRoster().findMember(position),
                        formerMembers.findMember(position),
                        candidates.findMember(position))
                .filter(Objects::nonNull)
                .filter(known -> known.getKey().equals(routerKey) && !evictedMembers.hasLostAge(known))
                .toList();
    }

    private boolean isActivationValid(long activationMillis, long probationEndMillis) {
        long wallMillis = context.getWallMillis();
        long latestMillis = Math.max(
                SlotSchedule.roundUpToSlot(probationEndMillis),
                SlotSchedule.getEarliestActivationMillis(wallMillis + getToleranceMillis(context)));
        return activationMillis == SlotSchedule.roundDownToSlot(activationMillis)
                && activationMillis >= Math.max(probationEndMillis, wallMillis)
                && activationMillis <= latestMillis;
    }

    private static long getToleranceMillis(MembershipContext context) {
        return context.getParameters().maxClockSkewMillis() + 4 * SlotSchedule.GOSSIP_MILLIS;
    }

    private static boolean hasOtherKey(@Nullable Member known, Member member) {
        return known != null && !known.getKey().equals(member.getKey());
    }
}
