/**
 * Fuzz targets, run with seeded inputs by {@code FuzzTargetTest} and with coverage guidance by {@code .ci/suites/fuzz}.
 * They are in this module because only it has the parsers of all modules on its class path.
 */
@NullMarked
package net.redwater.netdb.fuzz;

import org.jspecify.annotations.NullMarked;
