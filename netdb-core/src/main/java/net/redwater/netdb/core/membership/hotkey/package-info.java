/** The list of hot keys: witnesses announce them to all floodfills, from whose votes every router learns them (O6). */
@NullMarked
package net.redwater.netdb.core.membership.hotkey;

import org.jspecify.annotations.NullMarked;
