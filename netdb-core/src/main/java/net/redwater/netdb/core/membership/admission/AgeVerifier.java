package net.redwater.netdb.core.membership.admission;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.routing.Contact;

/**
 * Verifies the age of a member that was removed before this floodfill opted in. The witnesses stand for the table of that time, whose
 * majority has supplied all other ages too. They do not depend on the announcement, so repeating it draws no other sample.
 */
public final class AgeVerifier {
    private static final double MAX_QUERIES_PER_MILLISECOND = 0.002;
    private static final int MAX_QUERY_BURST = 32;

    private final MembershipContext context;
    private final LocalRoster local;
    private final FormerMembers formerMembers;
    private final Enrollment enrollment;
    private final LeakyBucket recentQueries;

    public AgeVerifier(
            MembershipContext context, LocalRoster local, FormerMembers formerMembers, Enrollment enrollment) {
        this.context = context;
        this.local = local;
        this.formerMembers = formerMembers;
        this.enrollment = enrollment;
        recentQueries = new LeakyBucket(MAX_QUERIES_PER_MILLISECOND, context.getMonotonicMillis());
    }

    /** Returns whether {@code member} can have been removed before this floodfill opted in, and still be entitled to its age. */
    boolean mayHaveMissedRemoval(Member member) {
        Member ownEntry = enrollment.getEntry();
        return ownEntry != null
                && member.getOptInMillis() < ownEntry.getOptInMillis()
                && context.getWallMillis() - ownEntry.getOptInMillis() < FormerMembers.RETENTION_MILLIS;
    }

    /** Runs {@code callback} once, with whether most witnesses know the opt-in time that {@code member} claims. */
    void verifyAge(Member member, Consumer<Boolean> callback) {
        List<Contact> witnesses = selectWitnesses(member);
        if (witnesses.size() < 2
                || !recentQueries.addWithinCapacity(1, MAX_QUERY_BURST, context.getMonotonicMillis())) {
            callback.accept(false);
            return;
        }
        AgeQuery.sendQuery(
                context,
                witnesses,
                member.getKey(),
                times -> callback.accept(2 * Collections.frequency(times, member.getOptInMillis()) > witnesses.size()));
    }

    /** Members that have been removed since count too, or the liars that stay would become a majority. */
    private List<Contact> selectWitnesses(Member member) {
        Member ownEntry = enrollment.getEntry();
        if (ownEntry == null) {
            return List.of();
        }
        return Stream.concat(
                        local.getRoster().getMembers().stream(),
                        formerMembers.getMembers().stream()
                                .filter(former -> local.getRoster().findMember(former.getPosition()) == null))
                .filter(witness -> witness.activationMillis() <= ownEntry.getOptInMillis()
                        && witness.getPosition() != member.getPosition()
                        && witness.getPosition() != ownEntry.getPosition())
                .sorted(Comparator.comparing(
                        witness -> witness.getPosition() ^ ownEntry.getPosition(), Long::compareUnsigned))
                .limit(AgeQuery.MAX_PEER_COUNT)
                .map(Member::getContact)
                .toList();
    }
}
