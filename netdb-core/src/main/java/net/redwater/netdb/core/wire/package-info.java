/** Big-endian encoding primitives and the registries of message type codes. */
@NullMarked
package net.redwater.netdb.core.wire;

import org.jspecify.annotations.NullMarked;
