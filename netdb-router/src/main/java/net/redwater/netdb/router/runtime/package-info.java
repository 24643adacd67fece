/**
 * Threads, timers and sockets for the single-threaded core. A deployed router uses one loop; a scenario host spreads
 * thousands of routers, each with its own socket, over a few.
 */
@NullMarked
package net.redwater.netdb.router.runtime;

import org.jspecify.annotations.NullMarked;
