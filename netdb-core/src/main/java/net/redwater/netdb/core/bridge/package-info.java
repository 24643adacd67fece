/** Lets a router that has only IPv6 use an IPv4 network, through dual-stack routers. See docs/protocol/ipv6.md. */
@NullMarked
package net.redwater.netdb.core.bridge;

import org.jspecify.annotations.NullMarked;
