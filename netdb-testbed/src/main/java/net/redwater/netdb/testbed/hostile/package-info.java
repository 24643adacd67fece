/** Hostile floodfills and relays: decorators around the production core, which itself contains no hostile code. */
@NullMarked
package net.redwater.netdb.testbed.hostile;

import org.jspecify.annotations.NullMarked;
