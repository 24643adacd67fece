/**
 * Checks a recorded history against the promises in docs/guarantees.md.
 *
 * <p>Who was closest and who was faulty is computed from the scenario's plan, without the production routing and
 * membership code, so that a bug there cannot excuse itself. Only the times of a large table's removals are recorded ones, within fixed bounds. Times in microseconds are Unix time without injected skew.
 */
@NullMarked
package net.redwater.netdb.testbed.checker;

import org.jspecify.annotations.NullMarked;
