/** A single-threaded, virtual-time host for unit tests of the core. Start with {@code InMemoryNetwork}. */
@NullMarked
package net.redwater.netdb.core.testing;

import org.jspecify.annotations.NullMarked;
