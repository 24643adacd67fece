/** Placement: which floodfills hold a key in an epoch, and how many of them make a quorum. */
@NullMarked
package net.redwater.netdb.core.routing;

import org.jspecify.annotations.NullMarked;
