/** What a run on sockets measures about its machines, so that their delay is not attributed to the protocol. */
@NullMarked
package net.redwater.netdb.testbed.telemetry;

import org.jspecify.annotations.NullMarked;
