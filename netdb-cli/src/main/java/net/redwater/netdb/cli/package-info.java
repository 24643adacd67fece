/** The {@code netdb} command. Results go to stdout; logs, progress and errors go to stderr. */
@NullMarked
package net.redwater.netdb.cli;

import org.jspecify.annotations.NullMarked;
