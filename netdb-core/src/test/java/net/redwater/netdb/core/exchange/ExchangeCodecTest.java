package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.tunnel.link.CellSizes;
import net.redwater.netdb.core.tunnel.onion.Frame;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.MalformedMessageException;

class ExchangeCodecTest {
    @Example
    void priorityIsWhereTheSocketFilterReadsIt() {
        byte[] query = new QueryDatagram(
                        0, new byte[CryptoSuite.KEY_BYTES], Priority.RETRY, 0, 0, 0, new byte[16], new byte[33], null)
                .encode();

        assertThat(query[LookupFilter.PRIORITY_OFFSET]).isEqualTo((byte) Priority.RETRY.getCode());
        assertThat(Priority.UPKEEP.getCode()).isZero();
    }

    /** Otherwise the size of its cell would tell the first hop how far the key's two groups overlap. */
    @Example
    void firstRequestOfALookupHasOneCellSizeForEveryTargetCount() {
        Set<Integer> cellSizes = new HashSet<>();
        for (int targetCount = 8; targetCount <= 12; targetCount++) {
            ExchangeNetwork network = new ExchangeNetwork(targetCount);
            List<Request.CompletionRule> rules = List.of(
                    new Request.CompletionRule(0xf, 2), new Request.CompletionRule(0xff << (targetCount - 8), 5));
            Request request = new Request(network.createTargets(0), rules, 1, null, false, 800);
            int requestBytes = network.origin
                    .exchange()
                    .createSealer()
                    .sealRequest(request)
                    .encode()
                    .length;
            cellSizes.add(
                    CellSizes.roundUpBodyBytes(requestBytes + CellSizes.MAX_BODY_BYTES - Frame.MAX_PAYLOAD_BYTES));
        }

        assertThat(cellSizes).hasSize(1);
    }

    @Property(seed = "1", tries = 20)
    void requestRoundTrips(
            @ForAll @Size(32) byte[] key,
            @ForAll @Size(min = 20, max = 200) byte[] ciphertext,
            @ForAll long position,
            @ForAll int mask,
            @ForAll @IntRange(max = 32) int count,
            @ForAll boolean hasUpload,
            @ForAll boolean uploadToAll) {
        FanOutPlan plan = new FanOutPlan(
                key,
                ~position,
                uploadToAll ? List.of(ciphertext, key) : List.of(ciphertext),
                List.of(
                        new FanOutPlan.SealedTarget(position, Arrays.copyOf(key, 16), uploadToAll ? 1 : 0),
                        new FanOutPlan.SealedTarget(~position, Arrays.copyOf(ciphertext, 16), 0)),
                mask,
                List.of(new Request.CompletionRule(~mask, count)),
                count,
                hasUpload ? ciphertext : null,
                uploadToAll,
                Request.MAX_TIMEOUT_MILLIS - count,
                hasUpload ? Priority.UPKEEP : Priority.OPTIONAL);
        assertRoundTrip(plan, plan.encode(), FanOutPlan::decode);
    }

    @Property(seed = "2", tries = 20)
    void responseRoundTrips(
            @ForAll @Size(min = 20, max = 200) byte[] ciphertext, @ForAll @IntRange(max = 29) int index) {
        FanOutResult result = new FanOutResult(
                List.of(
                        new FanOutResult.SealedReply(index + 1, ciphertext, ciphertext),
                        new FanOutResult.SealedReply(index, ciphertext, null)),
                List.of(new FanOutResult.Refusal(index + 2, 100 * index, index % 2 == 0)),
                1 << index);
        assertRoundTrip(result, result.encode(), FanOutResult::decode);
    }

    @Property(seed = "3", tries = 20)
    void datagramsRoundTrip(
            @ForAll int queryId,
            @ForAll long token,
            @ForAll @Size(32) byte[] bytes,
            @ForAll @IntRange(max = 2) int variant) {
        byte[] blob = variant == 1 ? bytes : null;
        QueryDatagram query = new QueryDatagram(
                queryId,
                bytes,
                Priority.RETRY,
                variant,
                ~token,
                variant == 0 ? 0 : token,
                Arrays.copyOf(bytes, 16),
                bytes,
                blob);
        ReplyDatagram reply = new ReplyDatagram(queryId, queryId & 15, (token & 0xff) * 16, token, bytes, blob);
        FragmentRequest pull = new FragmentRequest(queryId, token, variant);
        BlobFragment upload = new BlobFragment(queryId, token, variant, 3, bytes);
        BlobFragment attachment = new BlobFragment(queryId, 0, variant, 3, bytes);
        BusyDatagram busy = new BusyDatagram(queryId, 500 * variant, variant % 2 == 0);
        assertRoundTrip(busy, busy.encode(), BusyDatagram::decode);
        assertRoundTrip(query, query.encode(), QueryDatagram::decode);
        assertRoundTrip(reply, reply.encode(), ReplyDatagram::decode);
        assertRoundTrip(pull, pull.encode(DatagramType.PULL), FragmentRequest::decode);
        assertRoundTrip(upload, upload.encode(DatagramType.UPLOAD), BlobFragment::decode);
        assertRoundTrip(attachment, attachment.encode(DatagramType.ATTACHMENT), BlobFragment::decode);
    }

    /** Also corrupts each byte and truncates at each length, which reaches fields that arbitrary bytes do not. */
    private static <T> void assertRoundTrip(T message, byte[] bytes, Function<byte[], T> decoder) {
        assertThat(decoder.apply(bytes)).usingRecursiveComparison().isEqualTo(message);
        Consumer<byte[]> checkedDecoder =
                input -> assertThat(decoder.apply(input)).isNotNull();
        for (int index = 0; index < bytes.length; index++) {
            byte[] corrupted = bytes.clone();
            corrupted[index] = (byte) ~bytes[index];
            assertDecodedOrMalformed(checkedDecoder, corrupted);
            assertDecodedOrMalformed(checkedDecoder, Arrays.copyOf(bytes, index));
        }
    }

    private static void assertDecodedOrMalformed(Consumer<byte[]> decoder, byte[] bytes) {
        Throwable failure = catchThrowable(() -> decoder.accept(bytes));
        if (failure != null) {
            assertThat(failure).isInstanceOf(MalformedMessageException.class);
        }
    }
}
