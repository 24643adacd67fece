/** Publishing and hosting: who may sign which record, and when it is published again. */
@NullMarked
package net.redwater.netdb.core.hosting;

import org.jspecify.annotations.NullMarked;
