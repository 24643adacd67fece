package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PublishRequestTest {
    private static final RecordKey GATEWAY = new RecordKey(1, 2, 3, 4);
    private static final String KEY = TestRequests.createKeyText();
    private static final String VALID_BODY = TestRequests.createPublishBody(
                    KEY, new ServiceRecord(List.of(new EntryPoint(GATEWAY, 77, 0)), Map.of("name", "value")))
            .toString();

    @Property(seed = "1", tries = 200)
    void parsesWhatResultsEncode(
            @ForAll @Size(max = 16) List<@LongRange(max = 0xffffffffL) Long> tunnelIds,
            @ForAll @LongRange(max = 1L << 46) long expiresAtMillis,
            @ForAll @Size(max = 5) Map<@StringLength(max = 50) String, @StringLength(max = 50) String> options) {
        ServiceRecord record = new ServiceRecord(
                tunnelIds.stream()
                        .map(id ->
                                new EntryPoint(GATEWAY, id, id % 2 == 0 ? expiresAtMillis : EntryPoint.RECORD_EXPIRY))
                        .toList(),
                options);

        assertThat(parseBody(TestRequests.createPublishBody(KEY, record).toString())
                        .record())
                .isEqualTo(record);
    }

    @Property(seed = "2")
    void refusesArbitraryBytes(@ForAll byte[] body) {
        assertThatThrownBy(() -> PublishRequest.parse(body)).isInstanceOf(IllegalArgumentException.class);
    }

    @Property(seed = "3")
    void corruptedBodyIsParsedOrRefused(@ForAll @IntRange(max = 1000) int index, @ForAll byte value) {
        byte[] body = VALID_BODY.getBytes(StandardCharsets.UTF_8);
        body[index % body.length] = value;

        assertThat(catchThrowable(() -> PublishRequest.parse(body)))
                .satisfiesAnyOf(
                        failure -> assertThat(failure).isNull(),
                        failure -> assertThat(failure).isInstanceOf(IllegalArgumentException.class));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "tunnel_id":77 | "tunnel_id":"77"            | entry_points[0]: tunnel_id is string, expected number
            "tunnel_id":77 | "tunnel_id":7.5             | tunnel_id is 7.5
            "tunnel_id":77 | "tunnel_id":-1              | tunnel ID is -1
            "tunnel_id":77 | "tunnel_id":1,"tunnel_id":2 | unique field names
            "value"        | 5                           | options.name is number, expected string
            "options"      | "option"                    | unknown field "option"
            1970-01-01     | yesterday                   | expires_at is "yesterday
            "key":"        | "key":                      | not valid JSON
            """)
    void namesInvalidFieldWithoutQuotingKey(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> parseBody(VALID_BODY.replace(original, replacement)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining(KEY.strip());
    }

    private static PublishRequest parseBody(String body) {
        return PublishRequest.parse(body.getBytes(StandardCharsets.UTF_8));
    }
}
