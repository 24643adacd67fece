package net.redwater.netdb.router.monitoring;

import java.util.regex.Pattern;

/** The form of a router's problems for responses that need no token. */
public final class ProblemTexts {
    /** The two forms of {@code Endpoint.toString}. */
    private static final Pattern ENDPOINT = Pattern.compile("(\\d+(\\.\\d+){3}|\\[[0-9a-f:]+]):\\d+");

    private ProblemTexts() {}

    public static String redactEndpoints(String problem) {
        return ENDPOINT.matcher(problem).replaceAll("the address that `netdb status` shows");
    }
}
