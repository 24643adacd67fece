package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.EncodedRecord;
import net.redwater.netdb.router.Failure;
import net.redwater.netdb.router.LookupResult;
import org.junit.jupiter.api.Test;

/** The results that a healthy test network does not produce. */
final class ResultJsonTest {
    private static final EncodedRecord SIGNED_RECORD = EncodedRecord.of(
            new RecordHeader(1, RecordType.SERVICE, new byte[32], 7, 0, 3000, new byte[32], null).encode());

    @Test
    void busyBecomes429WithRetryAfterRoundedUp() throws IOException {
        CompleteResponse response = encodeAndValidate(new Failure.Busy(Duration.ofMillis(1200), "overloaded"));

        assertThat(response.status().code()).isEqualTo(429);
        assertThat(response.headers()).containsEntry("Retry-After", "2");
    }

    @Test
    void entryPointExpiryHasAFourDigitYear() {
        ServiceRecord record =
                new ServiceRecord(List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 5, 1L << 48)), Map.of());

        ObjectNode json = ResultJson.encodeLookup(
                new LookupResult.Found(true, 7, Instant.ofEpochMilli(3000), record, SIGNED_RECORD));

        assertThat(json.at("/entry_points/0/expires_at").asText()).isEqualTo("9999-12-31T23:59:59.999Z");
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

    @Test
    void possiblyOutdatedRecordStaysOutOfTheBasicFields() throws IOException {
        ServiceRecord record = new ServiceRecord(List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 5, 2000)), Map.of());
        Failure failure = new Failure.Unavailable(
                "too few replicas answered",
                Optional.of(new LookupResult.Found(false, 7, Instant.ofEpochMilli(3000), record, SIGNED_RECORD)));

        ObjectNode json = ResultJson.encodeLookup(failure);

        assertThat(encodeAndValidate(failure).status().code()).isEqualTo(503);
        assertThat(json.path("entry_points")).isEmpty();
        assertThat(json.at("/last_known/version").asLong()).isEqualTo(7);
        assertThat(json.at("/last_known/entry_points/0/tunnel_id").asLong()).isEqualTo(5);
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
