/** A router's own place in the network: its reachability, its role, its record and its sample of relays. */
@NullMarked
package net.redwater.netdb.core.presence;

import org.jspecify.annotations.NullMarked;
