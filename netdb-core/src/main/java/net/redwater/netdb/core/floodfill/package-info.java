/** The floodfill role: holds records durably, answers queries, floods stores and reconciles with other replicas. */
@NullMarked
package net.redwater.netdb.core.floodfill;

import org.jspecify.annotations.NullMarked;
