/** Assembles the core's state machines into one router. */
@NullMarked
package net.redwater.netdb.core.node;

import org.jspecify.annotations.NullMarked;
