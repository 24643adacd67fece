/** The formats and constants that a tunnel's origin and its relays share: build records, frames and lifetimes. */
@NullMarked
package net.redwater.netdb.core.tunnel.onion;

import org.jspecify.annotations.NullMarked;
