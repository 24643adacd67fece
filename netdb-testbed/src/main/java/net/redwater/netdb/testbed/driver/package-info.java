/**
 * Executes a plan on a {@link net.redwater.netdb.testbed.driver.ScenarioHost}: real sockets or the simulator. Each
 * router has one agent, which runs on that router's thread and reads no state that another router modifies. That keeps
 * a parallel simulation deterministic and lets hosts run without a controller.
 */
@NullMarked
package net.redwater.netdb.testbed.driver;

import org.jspecify.annotations.NullMarked;
