/**
 * Records what clients sent and got, what replicas held, and what each router sent.
 *
 * <p>Each router has its own {@link net.redwater.netdb.testbed.history.RouterRecorder}, so recording takes no lock on
 * the path of a lookup. Times in microseconds are Unix time on the host's clock, without the router's injected skew.
 */
@NullMarked
package net.redwater.netdb.testbed.history;

import org.jspecify.annotations.NullMarked;
