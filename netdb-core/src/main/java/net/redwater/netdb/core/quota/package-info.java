/** A router's monthly traffic quota, after which it stops serving others. */
@NullMarked
package net.redwater.netdb.core.quota;

import org.jspecify.annotations.NullMarked;
