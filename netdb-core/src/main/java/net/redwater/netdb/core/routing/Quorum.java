package net.redwater.netdb.core.routing;

import java.util.List;
import java.util.function.Predicate;
import net.redwater.netdb.core.record.RecordKey;

/** A requirement that {@code requiredCount} of {@code members} have answered. */
public record Quorum(List<Contact> members, int requiredCount) {
    public boolean hasMember(RecordKey routerKey) {
        return countMembers(member -> member.routerKey().equals(routerKey)) > 0;
    }

    public int countMembers(Predicate<Contact> hasAnswered) {
        int count = 0;
        for (Contact member : members) {
            count += hasAnswered.test(member) ? 1 : 0;
        }
        return count;
    }

    public boolean isMet(Predicate<Contact> hasAnswered) {
        return countMembers(hasAnswered) >= requiredCount;
    }

    public static boolean areMet(List<Quorum> quorums, Predicate<Contact> hasAnswered) {
        for (Quorum quorum : quorums) {
            if (!quorum.isMet(hasAnswered)) {
                return false;
            }
        }
        return true;
    }
}
