/** Data structures that know nothing of the protocol. */
@NullMarked
package net.redwater.netdb.core.collection;

import org.jspecify.annotations.NullMarked;
