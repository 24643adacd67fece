/** A router's view of itself: its reachability, its role, its record and its sample of relays. */
@NullMarked
package net.redwater.netdb.core.presence;

import org.jspecify.annotations.NullMarked;
