/** Removes floodfills that answer probes but fail audits, on each floodfill's own evidence (R14, R20). */
@NullMarked
package net.redwater.netdb.core.membership.eviction;

import org.jspecify.annotations.NullMarked;
