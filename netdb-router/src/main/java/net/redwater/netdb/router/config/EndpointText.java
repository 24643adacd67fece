package net.redwater.netdb.router.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.wire.Endpoint;

/** Parses {@code IP:PORT}. {@code localhost} is 127.0.0.1. Other host names are refused: resolving one would tell a DNS server about this router's peers. */
public final class EndpointText {
    private static final Pattern SYNTAX = Pattern.compile("([0-9.]+|\\[[0-9a-fA-F:.]+]):([0-9]{1,5})");

    private EndpointText() {}

    /** Parses any address, a wildcard and port 0 included, or throws {@link IllegalArgumentException}. */
    public static Endpoint parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip().replaceFirst("^(?i)localhost:", "127.0.0.1:"));
        InetAddress address = matcher.matches() ? NetUtil.createInetAddressFromIpAddressString(matcher.group(1)) : null;
        if (address == null) {
            throw new IllegalArgumentException(
                    "expected an IP address and port such as \"192.0.2.1:7650\" or \"[2001:db8::1]:7650\", got \""
                            + text + "\"");
        }
        return Endpoint.of(new InetSocketAddress(address, 0)).withPort(Integer.parseInt(matcher.group(2)));
    }

    /** Parses an address that other routers can send to, or throws {@link IllegalArgumentException}. */
    public static Endpoint parseDestination(String text) {
        Endpoint endpoint = parse(text);
        InetAddress address = endpoint.toSocketAddress().getAddress();
        if (endpoint.port() == 0 || address.isAnyLocalAddress() || address.isMulticastAddress()) {
            throw new IllegalArgumentException(
                    "expected the address of one host and a port other than 0, got \"" + text + "\"");
        }
        return endpoint;
    }

    /** Like {@link #parseDestination}, for an IPv6 address. */
    public static Endpoint parseIpv6Destination(String text) {
        Endpoint endpoint = parseDestination(text);
        if (endpoint.isIpv4()) {
            throw new IllegalArgumentException(
                    "expected an IPv6 address and port such as \"[2001:db8::1]:7650\", got \"" + text + "\"");
        }
        return endpoint;
    }
}
