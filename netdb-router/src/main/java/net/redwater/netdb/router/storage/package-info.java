/** Durable storage for the core in SQLite, with every write and fsync off the event loop. */
@NullMarked
package net.redwater.netdb.router.storage;

import org.jspecify.annotations.NullMarked;
