/** The commands that found a network, and configure and run one router. */
@NullMarked
package net.redwater.netdb.cli.router;

import org.jspecify.annotations.NullMarked;
