/**
 * Follows each call's critical path across routers and hosts, and sums its time by cause. The path travels beside the datagrams of
 * the testbed only, so the product's wire format has no trace of it. journal/tracing.md has the design.
 */
@NullMarked
package net.redwater.netdb.testbed.trace;

import org.jspecify.annotations.NullMarked;
