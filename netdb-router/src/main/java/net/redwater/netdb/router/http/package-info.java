/**
 * The HTTP API, metrics and console of a router, built on its public Java API. {@link
 * net.redwater.netdb.router.http.HttpApiServer} is the only entry point; {@code openapi.yaml} describes the protocol.
 */
@NullMarked
package net.redwater.netdb.router.http;

import org.jspecify.annotations.NullMarked;
