/**
 * Runs the production core in virtual time. {@code ScenarioSimulation} runs scenario files and {@code SimulatedNetwork}
 * serves hand-written tests. One seed gives one result, whatever the thread count. Computation takes virtual
 * time only under a {@code ProcessorModel}.
 */
@NullMarked
package net.redwater.netdb.testbed.simulator;

import org.jspecify.annotations.NullMarked;
