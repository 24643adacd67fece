package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.router.Failure;
import net.redwater.netdb.router.LookupResult;
import org.junit.jupiter.api.Test;

/** The results that a healthy test network does not produce. */
final class ResultJsonTest {
    @Test
    void busyBecomes429WithRetryAfterRoundedUp() throws IOException {
        CompleteResponse response = encodeAndValidate(new Failure.Busy(Duration.ofMillis(1200), "overloaded"));

        assertThat(response.status().code()).isEqualTo(429);
        assertThat(response.headers()).containsEntry("Retry-After", "2");
    }

    @Test
    void unavailableBecomes503AndRejected400() throws IOException {
        assertThat(encodeAndValidate(new Failure.Unavailable("no tunnel"))
                        .status()
                        .code())
                .isEqualTo(503);
        assertThat(encodeAndValidate(new Failure.Rejected("wrong secret"))
                        .status()
                        .code())
                .isEqualTo(400);
    }

    private static CompleteResponse encodeAndValidate(LookupResult result) throws IOException {
        ObjectNode json = ResultJson.encodeLookup(result);
        CompleteResponse response = ResultJson.toResponse(json);
        Map<String, String> headers = new HashMap<>(response.headers());
        headers.put("Content-Type", response.contentType());
        new ApiDescription()
                .assertValidResponse("lookupRecord", response.status().code(), headers::get, json);
        return response;
    }
}
