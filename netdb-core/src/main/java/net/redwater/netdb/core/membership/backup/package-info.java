/** Returns its roster to a founder that has lost it, and would otherwise start a second network with the other founders. */
@NullMarked
package net.redwater.netdb.core.membership.backup;

import org.jspecify.annotations.NullMarked;
