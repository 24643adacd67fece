/** Runs a scenario's routers in real time, each on its own UDP socket, with the production transport and storage. */
@NullMarked
package net.redwater.netdb.testbed.socket;

import org.jspecify.annotations.NullMarked;
