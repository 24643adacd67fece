/** What all commands share: output, exit codes and cleanup. */
@NullMarked
package net.redwater.netdb.cli.common;

import org.jspecify.annotations.NullMarked;
