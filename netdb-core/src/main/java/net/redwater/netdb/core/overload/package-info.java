/** Keeps a router within its bandwidth and its processor, and divides both fairly. See docs/protocol/overload.md. */
@NullMarked
package net.redwater.netdb.core.overload;

import org.jspecify.annotations.NullMarked;
