/** Searches for violations by simulating many small scenarios, each generated from one seed. */
@NullMarked
package net.redwater.netdb.testbed.exploration;

import org.jspecify.annotations.NullMarked;
