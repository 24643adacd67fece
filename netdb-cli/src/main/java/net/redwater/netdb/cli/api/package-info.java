/** The commands that call a running router's HTTP API, and the one that creates their service keys. */
@NullMarked
package net.redwater.netdb.cli.api;

import org.jspecify.annotations.NullMarked;
