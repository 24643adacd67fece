package net.redwater.netdb.router.monitoring;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.VersionRange;
import net.redwater.netdb.router.ListedFloodfill;
import net.redwater.netdb.router.ListedFloodfill.ReplyState;
import org.jspecify.annotations.Nullable;

/** What a router knows of its floodfill table. Creating it is cheap; its methods take time in proportion to the table, so they run off the loop. */
public record TableSnapshot(
        NodeStatus status,
        LongFunction<@Nullable Member> rosterEntries,
        List<Member> candidates,
        Map<Endpoint, ReplyState> replyStates) {
    /** Returns the members and then the candidates, each by position. */
    List<ListedFloodfill> listFloodfills() {
        List<KeySpaceClusters.Cluster> clusters = findClusters();
        return Stream.concat(
                        status.table().getFloodfills().stream()
                                .map(floodfill ->
                                        describeFloodfill(floodfill, getVersions(floodfill), false, clusters)),
                        candidates.stream()
                                .map(member ->
                                        describeFloodfill(member.floodfill(), member.getVersions(), true, clusters)))
                .toList();
    }

    private ListedFloodfill describeFloodfill(
            Floodfill floodfill, VersionRange versions, boolean candidate, List<KeySpaceClusters.Cluster> clusters) {
        return new ListedFloodfill(
                floodfill.contact().routerKey(),
                floodfill.contact().endpoint(),
                Instant.ofEpochMilli(floodfill.optInTimeMillis()),
                !candidate && status.table().isSenior(floodfill.getPosition()),
                candidate,
                versions,
                getReplyState(floodfill),
                clusters.stream().anyMatch(cluster -> cluster.containsPosition(floodfill.getPosition())));
    }

    List<KeySpaceClusters.Cluster> findClusters() {
        return KeySpaceClusters.findClusters(
                status.table().getFloodfills().stream()
                        .map(Floodfill::getPosition)
                        .toList(),
                status.candidatePositions());
    }

    Map<ReplyState, Long> countByReplyState() {
        return countFloodfills(this::getReplyState);
    }

    Map<Integer, Long> countByMaxVersion() {
        return countFloodfills(floodfill -> getVersions(floodfill).max());
    }

    /** Returns the largest number of members in one IPv4 /16 or IPv6 /32. */
    long countLargestPrefix() {
        return countFloodfills(floodfill -> floodfill.contact().endpoint().getAddressPrefix()).values().stream()
                .reduce(0L, Math::max);
    }

    private <K> Map<K, Long> countFloodfills(Function<Floodfill, K> classifier) {
        return status.table().getFloodfills().stream()
                .collect(Collectors.groupingBy(classifier, Collectors.counting()));
    }

    private VersionRange getVersions(Floodfill floodfill) {
        Member member = rosterEntries.apply(floodfill.getPosition());
        return member == null ? VersionRange.INITIAL : member.getVersions();
    }

    private ReplyState getReplyState(Floodfill floodfill) {
        Contact contact = floodfill.contact();
        return contact.routerKey().equals(status.routerKey())
                ? ReplyState.ANSWERING
                : replyStates.getOrDefault(contact.endpoint(), ReplyState.UNKNOWN);
    }
}
