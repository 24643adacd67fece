package net.redwater.netdb.router.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Requires the bearer token under {@code /v1}, and a local Host header everywhere. Without the second check a web page
 * could resolve its own domain to 127.0.0.1 (DNS rebinding), read the console and identify the visitor's router.
 */
final class AccessPolicy {
    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[[^]]+]|[^:]+)(?::[0-9]+)?");
    private static final Pattern BEARER_CREDENTIALS = Pattern.compile("(?i)Bearer +(\\S+)");

    private final byte[] token;

    AccessPolicy(String token) {
        this.token = token.getBytes(StandardCharsets.UTF_8);
    }

    /** Throws {@link ApiException} if a request that arrived at {@code localAddress} is not allowed. */
    void checkAccess(String decodedPath, HttpHeaders headers, InetAddress localAddress) {
        List<String> hosts = headers.getAll(HttpHeaderNames.HOST);
        if (hosts.size() != 1 || !isLocalHost(hosts.get(0), localAddress)) {
            throw new ApiException(
                    HttpResponseStatus.FORBIDDEN,
                    "Host header is " + hosts + ", expected localhost or the IP address of this server");
        }
        if (decodedPath.startsWith("/v1") && !hasToken(headers)) {
            throw new ApiException(
                    HttpResponseStatus.UNAUTHORIZED,
                    "expected the header \"Authorization: Bearer TOKEN\" with the contents of the router's api.token",
                    Map.of("WWW-Authenticate", "Bearer"));
        }
    }

    /** Any port is allowed, because a forwarded port (ssh -L) differs from the server's. */
    private static boolean isLocalHost(String hostHeader, InetAddress localAddress) {
        Matcher matcher = HOST_AND_PORT.matcher(hostHeader);
        if (!matcher.matches()) {
            return false;
        }
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(matcher.group(1));
        return address == null
                ? matcher.group(1).equalsIgnoreCase("localhost")
                : address.isLoopbackAddress() || address.equals(localAddress);
    }

    private boolean hasToken(HttpHeaders headers) {
        Matcher matcher = BEARER_CREDENTIALS.matcher(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
        return matcher.matches() && MessageDigest.isEqual(matcher.group(1).getBytes(StandardCharsets.UTF_8), token);
    }
}
