/** Tests through tunnels whether other floodfills serve lookups and stores. */
@NullMarked
package net.redwater.netdb.core.audit;

import org.jspecify.annotations.NullMarked;
