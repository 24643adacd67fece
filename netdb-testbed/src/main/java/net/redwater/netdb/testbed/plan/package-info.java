/**
 * Resolves a scenario into routers, services, faults and rates. The result depends on the scenario and the
 * cryptographic suite only, so hosts agree on it without a controller, and the checker can derive it again.
 */
@NullMarked
package net.redwater.netdb.testbed.plan;

import org.jspecify.annotations.NullMarked;
