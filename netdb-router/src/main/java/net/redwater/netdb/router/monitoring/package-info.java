/**
 * Prometheus metrics and the console. Both are served without a token, so nothing here may carry a looked-up key, a
 * service address, an IP address or a secret.
 */
@NullMarked
package net.redwater.netdb.router.monitoring;

import org.jspecify.annotations.NullMarked;
