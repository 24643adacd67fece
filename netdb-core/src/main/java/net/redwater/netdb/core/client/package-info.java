/** Lookups and stores: one state machine per operation, and the state of each identity. */
@NullMarked
package net.redwater.netdb.core.client;

import org.jspecify.annotations.NullMarked;
