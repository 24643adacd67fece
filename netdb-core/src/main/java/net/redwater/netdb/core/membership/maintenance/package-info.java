/**
 * How floodfills edit the roster: {@code RosterMaintainer} lists due candidates, and removes the silent members of
 * {@code DepartureTracker}. {@code GossipExchange} tells it which of either to verify.
 */
@NullMarked
package net.redwater.netdb.core.membership.maintenance;

import org.jspecify.annotations.NullMarked;
