/** {@code netdb scenario}: the commands of the testbed. */
@NullMarked
package net.redwater.netdb.cli.scenario;

import org.jspecify.annotations.NullMarked;
