/**
 * The Java API for embedding a router. Start with {@link net.redwater.netdb.router.Router}.
 *
 * <p>Every class is thread-safe, and only {@code Router.start} and {@code Router.close} block. Futures complete, and
 * observers are called, on callback threads, never on the router's event loop: a callback that blocks can delay other
 * callbacks, but not lookups, relaying or republishing. Network failures are values, not exceptions.
 */
@NullMarked
package net.redwater.netdb.router;

import org.jspecify.annotations.NullMarked;
