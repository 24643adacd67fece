package net.redwater.netdb.core.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;

/** Translates quorums into the rules by which a fan-out decides when to respond. */
public final class CompletionRules {
    private CompletionRules() {}

    /** Returns rules that hold once replies of {@code targets} complete {@code quorums}, or all that could have arrived. */
    public static List<Request.CompletionRule> create(
            List<Contact> targets, List<Quorum> quorums, Predicate<Contact> isAlreadyCounted) {
        List<Request.CompletionRule> rules = new ArrayList<>(quorums.size());
        for (Quorum quorum : quorums) {
            int targetMask = 0;
            for (int index = 0; index < targets.size(); index++) {
                targetMask |= quorum.hasMember(targets.get(index).routerKey()) ? 1 << index : 0;
            }
            int missingCount = quorum.requiredCount() - quorum.countMembers(isAlreadyCounted);
            Request.CompletionRule rule = new Request.CompletionRule(targetMask, missingCount);
            if (missingCount > Integer.bitCount(targetMask) || rules.size() == Request.MAX_RULES) {
                return List.of();
            }
            if (missingCount > 0 && !rules.contains(rule)) {
                rules.add(rule);
            }
        }
        return rules;
    }
}
