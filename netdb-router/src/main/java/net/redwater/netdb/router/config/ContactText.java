package net.redwater.netdb.router.config;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;

/** The one-line form of a {@link Contact}, {@code ROUTER_KEY.ENCRYPTION_KEY@IP:PORT}. It holds no secret. */
public final class ContactText {
    /** A contact from the first line of a text file may start with a byte order mark. */
    private static final Pattern SYNTAX = Pattern.compile("\uFEFF?(\\p{XDigit}{64})\\.(\\p{XDigit}{64})@(.*)");

    private ContactText() {}

    public static String format(Contact contact) {
        return contact.routerKey() + "." + HexFormat.of().formatHex(contact.encryptionKey()) + "@" + contact.endpoint();
    }

    /** Parses what {@link #format} returns, or throws {@link IllegalArgumentException}. */
    public static Contact parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "expected a contact ROUTER_KEY.ENCRYPTION_KEY@IP:PORT with 64 hexadecimal digits per key, got \""
                            + text + "\"");
        }
        return new Contact(
                RecordKey.parse(matcher.group(1)),
                HexFormat.of().parseHex(matcher.group(2)),
                EndpointText.parseDestination(matcher.group(3)));
    }
}
