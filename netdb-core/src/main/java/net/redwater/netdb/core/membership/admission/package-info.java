/**
 * How a router becomes a candidate. On the volunteer, {@code Enrollment} decides its entry and {@code Announcer} sends it.
 * On a floodfill, {@code AdmissionControl} verifies the entry and {@code CandidateRegistry} holds it during probation.
 */
@NullMarked
package net.redwater.netdb.core.membership.admission;

import org.jspecify.annotations.NullMarked;
