/** Measures one floodfill on one core and a loopback socket, at and beyond its capacity. */
@NullMarked
package net.redwater.netdb.testbed.benchmark;

import org.jspecify.annotations.NullMarked;
