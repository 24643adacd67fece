/** Self-signed records, their owners' identities, and the rules that make a record valid. */
@NullMarked
package net.redwater.netdb.core.record;

import org.jspecify.annotations.NullMarked;
