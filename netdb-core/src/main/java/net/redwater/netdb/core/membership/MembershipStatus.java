package net.redwater.netdb.core.membership;

import java.util.List;
import java.util.OptionalLong;

/**
 * A snapshot of one router's view of membership.
 *
 * @param probationLeftMillis the time until a candidate is established; 0 in the other states
 * @param candidatePositions the floodfills that are not established yet. Only a router that has opted in knows those
 *     with more than a minute of probation left.
 * @param clockOffsetMillis the local clock minus the median of the peers' clocks, too low by a one-way network delay;
 *     empty until a peer has replied
 */
public record MembershipStatus(
        FloodfillState state,
        long probationLeftMillis,

        List<Long> candidatePositions,
        OptionalLong clockOffsetMillis) {}
