/** Decides for which keys a floodfill's answers and acknowledgments count, and closes the gaps in them (R7, R8). */
@NullMarked
package net.redwater.netdb.core.catchup;

import org.jspecify.annotations.NullMarked;
