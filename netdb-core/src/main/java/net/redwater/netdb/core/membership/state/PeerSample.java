package net.redwater.netdb.core.membership.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * Peers that stand for a larger set of floodfills.
 *
 * @param includesSelf whether the peers and this router together are the whole set, so that this router counts as one
 *     reachable member
 */
public record PeerSample(List<Contact> peers, boolean includesSelf) {
    public static PeerSample draw(MembershipContext context, FloodfillTable table, int peerCount) {
        return draw(context, table.getFloodfills(), Floodfill::contact, peerCount);
    }

    public static PeerSample draw(MembershipContext context, List<Contact> contacts, int peerCount) {
        return draw(context, contacts, Function.identity(), peerCount);
    }

    public static <T> PeerSample draw(
            MembershipContext context, List<T> elements, Function<T, Contact> toContact, int peerCount) {
        List<Contact> peers = new ArrayList<>(peerCount);
        boolean drewSelf = false;
        for (T element : context.drawSample(elements, peerCount + 1)) {
            Contact contact = toContact.apply(element);
            if (contact.getPosition() == context.getOwnPosition()) {
                drewSelf = true;
            } else if (peers.size() < peerCount) {
                peers.add(contact);
            }
        }
        return new PeerSample(peers, drewSelf && peers.size() + 1 == elements.size());
    }

    /** Returns this sample with each peer that is a key of {@code replacements} replaced by its value. */
    public PeerSample replacePeers(Map<Contact, Contact> replacements) {
        return new PeerSample(
                peers.stream()
                        .map(peer -> replacements.getOrDefault(peer, peer))
                        .toList(),
                includesSelf);
    }

    /** Returns whether a request that ends at {@code awaitedCount} replies, and got {@code replyCount}, left no peer out. */
    public boolean wereAllAwaited(int awaitedCount, int replyCount) {
        return awaitedCount >= peers.size() || replyCount < awaitedCount;
    }

    /** Returns how many peers must reply for more than half of the sample to be reachable. */
    public int getMajorityCount() {
        return includesSelf ? (peers.size() + 1) / 2 : peers.size() / 2 + 1;
    }
}
