/** Encrypted requests to several floodfills at once, sent directly or by the last relay of a tunnel. */
@NullMarked
package net.redwater.netdb.core.exchange;

import org.jspecify.annotations.NullMarked;
