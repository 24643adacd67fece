/**
 * Keeps every router's table of established floodfills close to everyone else's. Other packages read it through {@code
 * MembershipView}. {@code Membership} assembles the parts:
 *
 * <ul>
 *   <li>State: {@code LocalRoster} holds versions of the {@code Roster}, from which {@code TableTimeline} derives tables.
 *   <li>Every router: {@code RosterRefresher} runs each {@code RosterPoll}, which {@code RosterServer} answers, and
 *       {@code ConnectivityMonitor} detects isolation.
 *   <li>A volunteer: {@code Enrollment} decides its own entry, and {@code Announcer} sends it.
 *   <li>A floodfill: {@code RosterMaintainer} lists the candidates of {@code AdmissionControl}, and removes the silent
 *       members of {@code DepartureTracker}. Both learn from {@code Heartbeat} and {@code GossipExchange}.
 * </ul>
 */
@NullMarked
package net.redwater.netdb.core.membership;

import org.jspecify.annotations.NullMarked;
