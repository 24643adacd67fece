/**
 * Keeps every router's table of established floodfills close to everyone else's. Other packages read it through
 * {@code MembershipView}. {@code Membership} assembles the subpackages, each of which depends only on earlier ones:
 * {@code roster}, {@code state}, {@code poll}, {@code probe}, {@code admission} and {@code maintenance}.
 */
@NullMarked
package net.redwater.netdb.core.membership;

import org.jspecify.annotations.NullMarked;
