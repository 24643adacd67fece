/** A router's role as a relay in other routers' tunnels. */
@NullMarked
package net.redwater.netdb.core.tunnel.relay;

import org.jspecify.annotations.NullMarked;
