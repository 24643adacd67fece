/**
 * What all parts of one router's membership protocol share. {@code LocalRoster} holds recent versions of the roster, from
 * which {@code TableTimeline} derives the floodfill tables (R8).
 */
@NullMarked
package net.redwater.netdb.core.membership.state;

import org.jspecify.annotations.NullMarked;
