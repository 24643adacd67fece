/** The strict TOML reader behind router, network and scenario files: every error names its key and line. */
@NullMarked
package net.redwater.netdb.router.toml;

import org.jspecify.annotations.NullMarked;
