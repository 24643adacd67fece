/** Library cryptography behind one interface, and the Noise handshakes built on it. */
@NullMarked
package net.redwater.netdb.core.crypto;

import org.jspecify.annotations.NullMarked;
