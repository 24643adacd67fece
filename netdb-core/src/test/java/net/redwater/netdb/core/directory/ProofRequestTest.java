package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Anyone may send {@code PROOF}, so only a token that the receiver's disk has lost may start a catch-up. */
class ProofRequestTest {
    private final DirectoryFixture fixture = new DirectoryFixture(4);
    private final DirectoryFixture.Router floodfill = fixture.getClosest().get(0);
    private final List<WriteToken> ownTokens = new ArrayList<>();
    private final List<WriteToken> peerTokens = new ArrayList<>();

    @BeforeEach
    void recordAnnouncedTokens() {
        for (DirectoryFixture.Router observer : fixture.getClosest()) {
            observer.handlerOverrides.put(RequestType.WRITE_COUNT, request -> {
                ByteReader reader = RequestType.createReader(request.getPayload());
                boolean isOwn = reader.readLong() == floodfill.contact.getPosition();
                (isOwn ? ownTokens : peerTokens).add(WriteToken.read(reader));
                observer.server.handleRequest(request);
            });
        }
    }

    @Test
    void replayedForeignAndForgedTokensStartNoCatchUp() {
        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        floodfill.restart();
        fixture.advanceTime(10_000);
        assertThat(fixture.publish(2)).isInstanceOf(OperationResult.Saved.class);
        assertThat(ownTokens).filteredOn(token -> token.counter() > 0).hasSizeGreaterThan(1);
        long catchUpCount = getCatchUpCount();

        for (WriteToken token : List.copyOf(ownTokens)) {
            sendProof(token);
            sendProof(new WriteToken(token.counter() + 1_000_000, token.mac()));
            sendProof(new WriteToken(Long.MAX_VALUE, token.mac()));
        }
        List.copyOf(peerTokens).forEach(this::sendProof);
        fixture.advanceTime(2000);

        assertThat(getCatchUpCount()).isEqualTo(catchUpCount);
        fixture.assertFound(2, true);
    }

    private void sendProof(WriteToken token) {
        ByteWriter writer = RequestType.PROOF.createWriter();
        token.write(writer);
        fixture.query(floodfill, writer.toByteArray(), null);
    }

    private long getCatchUpCount() {
        return floodfill.host.getCounterValue("floodfill_catch_ups");
    }
}
