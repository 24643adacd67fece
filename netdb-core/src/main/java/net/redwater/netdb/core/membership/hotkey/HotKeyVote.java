package net.redwater.netdb.core.membership.hotkey;

import net.redwater.netdb.core.wire.Endpoint;

/**
 * The hot keys in one floodfill's reply to a poll.
 *
 * @param pushSecret authenticates the {@link HotKeyPush} datagrams with which {@code voter} amends this vote
 */
public record HotKeyVote(Endpoint voter, long pushSecret, HotKeyList keys) {}
