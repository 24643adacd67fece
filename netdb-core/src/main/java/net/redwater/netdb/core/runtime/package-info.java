/**
 * Everything the core needs from its host. The host calls one router's core, timers and storage callbacks on a single
 * thread, and never from inside one of these interfaces' methods. A byte array is not modified once it is handed over.
 */
@NullMarked
package net.redwater.netdb.core.runtime;

import org.jspecify.annotations.NullMarked;
