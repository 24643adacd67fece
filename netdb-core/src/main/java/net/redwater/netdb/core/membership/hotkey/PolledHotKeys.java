package net.redwater.netdb.core.membership.hotkey;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.Endpoint;

/** The hot keys on which the voters of a router's latest poll agree, in their votes and in their pushes since. */
public final class PolledHotKeys {
    private final CryptoSuite crypto;
    private List<HotKeyVote> votes = List.of();
    private HotKeyList agreedKeys = HotKeyList.EMPTY;

    public PolledHotKeys(CryptoSuite crypto) {
        this.crypto = crypto;
    }

    public HotKeyList getList() {
        return agreedKeys;
    }

    /** Ignores {@code newVotes} if they are too few to list a key. */
    public void recordPoll(List<HotKeyVote> newVotes) {
        if (newVotes.size() >= HotKeyList.MIN_VOTE_COUNT) {
            votes = new ArrayList<>(newVotes);
            countVotes();
        }
    }

    /** Ignores {@code push} unless a voter at {@code source} has authenticated it. */
    public void handlePush(Endpoint source, HotKeyPush push) {
        for (int index = 0; index < votes.size(); index++) {
            HotKeyVote vote = votes.get(index);
            if (vote.voter().equals(source)
                    && push.equals(HotKeyPush.create(crypto, vote.pushSecret(), push.entry()))) {
                votes.set(
                        index,
                        new HotKeyVote(source, vote.pushSecret(), vote.keys().withEntry(push.entry())));
                countVotes();
                return;
            }
        }
    }

    private void countVotes() {
        agreedKeys = agreedKeys.applyVotes(votes.stream().map(HotKeyVote::keys).toList());
    }
}
