/** Onion tunnels of three relays, which hide a request's origin from the floodfills. */
@NullMarked
package net.redwater.netdb.core.tunnel;

import org.jspecify.annotations.NullMarked;
