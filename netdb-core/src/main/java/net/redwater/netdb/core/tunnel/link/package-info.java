/**
 * The link between two adjacent routers of one tunnel: its handshake, authentication, acknowledgments and
 * retransmission. Build records and cell bodies are opaque here.
 */
@NullMarked
package net.redwater.netdb.core.tunnel.link;

import org.jspecify.annotations.NullMarked;
