package net.redwater.netdb.router.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import net.redwater.netdb.core.wire.Endpoint;

class EndpointTextTest {
    @Property(seed = "1")
    void roundTripsBothIpVersions(@ForAll long high, @ForAll long low, @ForAll @IntRange(max = 65_535) int port) {
        for (Endpoint endpoint : List.of(new Endpoint(high, low, port), Endpoint.ofIpv4((int) low, port))) {
            assertThat(EndpointText.parse(endpoint.toString())).isEqualTo(endpoint);
        }
    }

    @Property(seed = "2")
    void arbitraryHostIsParsedOrRefusedByName(
            @ForAll @StringLength(max = 12) @Chars({'1', '9', 'f', '.', ':'}) String host, @ForAll boolean bracketed) {
        String text = (bracketed ? "[" + host + "]" : host) + ":80";
        try {
            assertThat(EndpointText.parse(text).port()).isEqualTo(80);
        } catch (IllegalArgumentException exception) {
            assertThat(exception).hasMessageContaining(text);
        }
    }
}
