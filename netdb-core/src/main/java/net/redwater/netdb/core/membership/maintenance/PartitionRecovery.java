package net.redwater.netdb.core.membership.maintenance;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.routing.Contact;

/**
 * The members that this floodfill has removed after a permanent loss. Each survivor times the loss from its own start, so the polls
 * of the early ones would list those members again, until the late ones have removed them too.
 */
final class PartitionRecovery {
    private final MembershipContext context;
    private final Prober prober;
    private final Set<Member> lostMembers = new LinkedHashSet<>();

    PartitionRecovery(MembershipContext context, Prober prober) {
        this.context = context;
        this.prober = prober;
    }

    void addLostMembers(List<Member> members) {
        members.stream().limit(Roster.MAX_MEMBER_COUNT - lostMembers.size()).forEach(lostMembers::add);
    }

    boolean isVetoed(RosterDelta.Change change) {
        return lostMembers.contains(change.member());
    }

    /** Probes some of the lost members that a poll's {@code delta} lists. If most are back, polls decide about all again. */
    void reviewVetoes(RosterDelta delta) {
        List<Contact> contacts = delta.changes().stream()
                .filter(this::isVetoed)
                .map(change -> Objects.requireNonNull(change.member()).getContact())
                .toList();
        if (contacts.isEmpty()) {
            return;
        }
        List<Contact> sample = context.drawSample(contacts, Request.MAX_TARGETS);
        prober.probePeers(
                QueryClass.SUSPECT,
                sample,
                sample.size(),
                result -> lostMembers.removeIf(member ->
                        2 * result.replies().size() > sample.size() || result.isServing(member.getPosition())));
    }
}
