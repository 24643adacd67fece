/** The immutable values on which routers agree: entries, rosters, deltas, and the times at which they may change. */
@NullMarked
package net.redwater.netdb.core.membership.roster;

import org.jspecify.annotations.NullMarked;
