/**
 * The files of a router: its data directory, settings, network definition and keys. Invalid contents are reported
 * as {@link net.redwater.netdb.router.toml.ConfigurationException}.
 */
@NullMarked
package net.redwater.netdb.router.config;

import org.jspecify.annotations.NullMarked;
