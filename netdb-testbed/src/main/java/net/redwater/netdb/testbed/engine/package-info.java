/**
 * A parallel discrete-event engine with conservative lookahead. It knows nothing of routers: it runs the events of
 * logical processes in virtual time, in an order that is independent of the thread count.
 */
@NullMarked
package net.redwater.netdb.testbed.engine;

import org.jspecify.annotations.NullMarked;
