/** Keeps every router's table of established floodfills close to everyone else's. */
@NullMarked
package net.redwater.netdb.core.membership;

import org.jspecify.annotations.NullMarked;
