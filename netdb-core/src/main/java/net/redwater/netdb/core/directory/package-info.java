/** The plaintext messages between clients and floodfills. */
@NullMarked
package net.redwater.netdb.core.directory;

import org.jspecify.annotations.NullMarked;
