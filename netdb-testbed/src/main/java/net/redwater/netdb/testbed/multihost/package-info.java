/** Spreads one run over several machines. They share only files and a start time; there is no controller. */
@NullMarked
package net.redwater.netdb.testbed.multihost;

import org.jspecify.annotations.NullMarked;
