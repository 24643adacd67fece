package net.redwater.netdb.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;

/** Who can open a restricted record, and who can recognize its clients. */
@SuppressWarnings("NullAway")
public class ClientEnvelopeTest {
    /** A delegated key of the service "stored", as commit 153d6e8 wrote it. */
    private static final String STORED_KEY = """
            ouDdO7pDKPduL9rc7Idv3PWTu/YdPxAyRA5/RtmYIInMMdFNu/9vV/+DicgYoKNu1dElki4r87wnMqb8R8iErM+P4avsHhsR7gKI
            57zaoLBjqM/pyU3Zsj1zi6w/EVrOQD7IAtz4WzenOkUysVCtZGs6j8BrO+FAUzc4c8pbgoRueCU9vHD1xrysp/H0b/eMRGy/5QQF
            yN/PHZmmjBXzjej1YyW2qR911+DQquJNQqucVXgRVGz/AQ==
            """;

    /** Its record for client 0, in the unbound envelope. */
    public static final String STORED_RECORD = """
            AgAAAAAAAAAHAswx0U27/29X/4OJyBigo27V0SWSLivzvCcypvxHyISsAA1nUfgAAAAAAAGi3MGGAAAAAaLcy5ggILmJp3zTBHtn
            ib6J48NufpZlVzeDMBoyVhuwehGxJh5jqM/pyU3Zsj1zi6w/EVrOQD7IAtz4WzenOkUysVCtZGs6j8BrO+FAUzc4c8pbgoRueCU9
            vHD1xrysp/H0b/eMRGy/5QQFyN/PHZmmjBXzjej1YyW2qR911+DQquJNQqucVXgRVGz/AaaisKmtPxZlWclvtlOP+iG9Z2/E/dCi
            e5PXVy0a/mgktEgKOAveb69kFo8QbvJGGosA4Ib+AWHC5P8HQPZ9tg8alPz787VT9vi/7DSUN+FDDxoltnU+KJ6Lh5MKJ+uwj0um
            4VaUt2XH39go8JUxtw8yMxEKAnjhMsSxuNUWMH3mSbvhafE1wl2c0PHaZftuKhAS9ZYgl8bjxz56KEtuEp5YXGl2jXpv+NY3jYYw
            5gximgk/wpXeJYeV8YWbigC+9lL1tvFw5pBQ1bmGOeVCoiOs1D67b/pPJsYUNnsokyHcDEk1wDE3S9ouOaaCBCeXeV91YpInlcSJ
            1qNgR2wd2xx1I8qmebG1/esJzUTSCvr8y69taZhemYlUR9DbamYu1zkEDhHuBm4uWRgLc6uDJK4hctXc8TUL1/s3aDSgb8nWPY6d
            1GOYE3eY8EUqV9Fg8/xxC5Cqd2EBnICqowwXISdqsNTtAjCORwzcryzc7erazHkjsRkE3T+UeISeI9A6Urh6zzxVBQeRhHyrCMhD
            L5DdKr49aaSkk6OD+fLqu8OVWrNAyvp4GTYnCqHg38ewxNnGfPmMCoAxquzWNav0wxqIGXcqFrN9aU4g5Q5pupVRnKYFaGbUpb55
            FGZlO3NUNxxMVy7adNJSZfymMIP0iiGi+FrZrNuHrXsXuecHiOgtOqAm0KL6jGFgicJV9zqxy1UFHY5Ie59WefhWaAA/mN6QMYnl
            a4nbko4D/xaxaI+h6w06QxsJOIicu+DbPkHg
            """;

    private final TestRecords records = new TestRecords("stored");
    private final CryptoSuite crypto = records.crypto;
    private final ServiceIdentity service = records.service;
    private final ServiceIdentity otherService = new TestRecords("another service").service;
    private final Environment environment = new Environment(null, null, new Random(1), crypto, null, null, null);
    private final ServiceRecord body = TestRecords.createBody(7);

    @Test
    void envelopeCopiedIntoAnotherServicesRecordOpensForNoClient() {
        byte[] envelope =
                BodyCodec.decrypt(crypto, service.address(), signFor(service, 0).getBody());

        assertThat(ClientEnvelope.open(crypto, createTarget(service, 0), envelope))
                .isEqualTo(body.encode());
        assertThat(ClientEnvelope.open(crypto, createTarget(otherService, 0), envelope))
                .isNull();
        envelope[0] = (byte) 0xff;
        assertThat(ClientEnvelope.open(crypto, createTarget(otherService, 0), envelope))
                .isNull();
    }

    @Test
    void clientWhoseSlotIdCollidesWithAnEarlierSlotStillOpensTheEnvelope() {
        byte[] envelope =
                BodyCodec.decrypt(crypto, service.address(), signFor(service, 0).getBody());
        int slotsOffset = 2 + CryptoSuite.KEY_BYTES;
        int slotsEnd = slotsOffset + 16 * 24;
        ByteWriter writer =
                new ByteWriter().writeBytes(envelope, 0, slotsOffset - 1).writeU8(32);
        for (int offset = slotsOffset; offset < slotsEnd; offset += 24) {
            writer.writeBytes(envelope, offset, 8).writeBytes(new byte[16]).writeBytes(envelope, offset, 24);
        }
        writer.writeBytes(envelope, slotsEnd, envelope.length - slotsEnd);

        assertThat(ClientEnvelope.open(crypto, createTarget(service, 0), writer.toByteArray()))
                .isEqualTo(body.encode());
    }

    @Test
    void everyKeyOfTheServiceAndNoOtherRecognizesTheClients() {
        ServiceIdentity first = records.delegate(1_799_000_000_000L, TestRecords.DAY_MILLIS);
        ServiceIdentity second = records.delegate(1_799_000_001_000L, TestRecords.DAY_MILLIS);
        ReaderRestriction restriction = ReaderRestriction.find(crypto, service.address(), signFor(first, 0, 1));

        for (ServiceIdentity host : List.of(service, first, second)) {
            assertThat(restriction.isWidenedBy(crypto, host, listClients(1, 0))).isFalse();
            assertThat(restriction.isWidenedBy(crypto, host, listClients(1))).isFalse();
            assertThat(restriction.isWidenedBy(crypto, host, listClients(1, 2))).isTrue();
            assertThat(restriction.isWidenedBy(crypto, host, null)).isTrue();
        }
        assertThat(restriction.isWidenedBy(crypto, otherService, listClients(0)))
                .isTrue();
        assertThat(BodyCodec.decode(crypto, first.deriveHostTarget(crypto), signFor(second, 0)))
                .isNull();
    }

    @Test
    void storedKeyAndUnboundRecordStillOpen() {
        ServiceIdentity key =
                ServiceIdentity.decode(crypto, Base64.getMimeDecoder().decode(STORED_KEY));
        SignedRecord record =
                SignedRecord.decode(crypto, Base64.getMimeDecoder().decode(STORED_RECORD));

        assertThat(key.address()).isEqualTo(service.address());
        assertThat(BodyCodec.decode(crypto, createTarget(service, 0), record)).isEqualTo(body);
        assertThat(BodyCodec.decode(crypto, key.deriveHostTarget(crypto), record))
                .isEqualTo(body);
        assertThat(BodyCodec.decode(crypto, createTarget(service, 1), record)).isNull();
        assertThat(BodyCodec.decode(crypto, createTarget(service, 0), signFor(key, 0)))
                .isEqualTo(body);
        ReaderRestriction restriction = ReaderRestriction.find(crypto, service.address(), record);
        assertThat(restriction.isWidenedBy(crypto, key, listClients(0))).isTrue();
        assertThat(restriction.isWidenedBy(crypto, key, null)).isTrue();
    }

    private SignedRecord signFor(ServiceIdentity owner, int... clientIndexes) {
        byte[] bytes = BodyCodec.encode(environment, owner, body.withAuthorizedClients(listClients(clientIndexes)));
        return SignedRecord.sign(crypto, TestRecords.PARAMETERS, owner, 1, 1, bytes);
    }

    private List<ClientPublicKey> listClients(int... clientIndexes) {
        return IntStream.of(clientIndexes)
                .mapToObj(index -> createTarget(service, index).clientKey().derivePublicKey(crypto))
                .toList();
    }

    private AuthorizedAddress createTarget(ServiceIdentity owner, int clientIndex) {
        return new AuthorizedAddress(owner.address(), ClientKey.of(crypto.hash(new byte[] {(byte) clientIndex})));
    }
}
