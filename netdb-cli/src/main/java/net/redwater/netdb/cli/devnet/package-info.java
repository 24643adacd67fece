/** Local networks with one process per router, and the demo that runs on one. */
@NullMarked
package net.redwater.netdb.cli.devnet;

import org.jspecify.annotations.NullMarked;
