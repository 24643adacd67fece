/** The scenario file: its immutable model and its strict parser. docs/scenarios.md is the reference. */
@NullMarked
package net.redwater.netdb.testbed.scenario;

import org.jspecify.annotations.NullMarked;
