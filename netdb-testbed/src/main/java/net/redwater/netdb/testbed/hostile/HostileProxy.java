package net.redwater.netdb.testbed.hostile;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.attestation.Attestation;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.attestation.ProxyQuery;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import org.jspecify.annotations.Nullable;

/** A lying proxy. It gets one honest answer per key, and from then on beats honest proxies with variants of that one. */
final class HostileProxy {
    private static final int MAX_KEY_COUNT = 1024;

    private final RandomGenerator random;
    private final Map<RoutingKey, byte[]> firstAnswers = new HashMap<>();

    HostileProxy(RandomGenerator random) {
        this.random = random;
    }

    void handleRequest(@Nullable MisbehaviorMode mode, IncomingRequest request, RequestHandler honestHandler) {
        RoutingKey routingKey = ProxyQuery.decode(request.getPayload()).routingKey();
        byte[] firstAnswer = firstAnswers.get(routingKey);
        if (mode == MisbehaviorMode.ACK_AND_DROP) {
            request.reply(new byte[0], null);
        } else if (mode != null && firstAnswer != null) {
            request.reply(new byte[0], alterAnswer(mode, ProxyAnswer.decode(firstAnswer)));
        } else {
            honestHandler.handleRequest(new ForwardingRequest(request) {
                @Override
                public void reply(byte[] payload, byte @Nullable [] attachment) {
                    byte[] answer = Objects.requireNonNull(attachment);
                    if (firstAnswers.size() < MAX_KEY_COUNT) {
                        firstAnswers.putIfAbsent(routingKey, answer);
                    }
                    super.reply(payload, mode == null ? answer : alterAnswer(mode, ProxyAnswer.decode(answer)));
                }
            });
        }
    }

    private byte[] alterAnswer(MisbehaviorMode mode, ProxyAnswer answer) {
        if (mode == MisbehaviorMode.NOT_FOUND) {
            List<Attestation> denials = answer.attestations().stream()
                    .map(attestation -> new Attestation(
                            new DirectoryReply.Answer(
                                    VersionStamp.NONE, attestation.answer().timeMillis()),
                            attestation.publicKey(),
                            attestation.signature()))
                    .toList();
            return new ProxyAnswer(answer.windowMillis(), answer.merklePath(), denials, new byte[0]).encode();
        }
        byte[] bytes = answer.encode();
        if (mode == MisbehaviorMode.FORGE) {
            RecordForger.flipRandomBit(bytes, 0, bytes.length, random);
        }
        return bytes;
    }
}
