/**
 * How every router follows the majority's roster: {@code RosterRefresher} runs each {@code RosterPoll}, which
 * {@code RosterServer} answers.
 */
@NullMarked
package net.redwater.netdb.core.membership.poll;

import org.jspecify.annotations.NullMarked;
