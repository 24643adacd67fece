/** The commands of a network's operators: they create, sign, inspect and submit its document, and export its network file. */
@NullMarked
package net.redwater.netdb.cli.document;

import org.jspecify.annotations.NullMarked;
