/**
 * The link model: delay, loss, NAT, uplink caps and partitions. It only decides whether and when a datagram arrives, so
 * the simulator and the socket host share it. Routers are named by their index; times are unskewed microseconds.
 */
@NullMarked
package net.redwater.netdb.testbed.network;

import org.jspecify.annotations.NullMarked;
