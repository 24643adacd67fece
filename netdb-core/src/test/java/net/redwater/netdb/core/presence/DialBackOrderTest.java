package net.redwater.netdb.core.presence;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;

class DialBackOrderTest {
    @Property(seed = "1", tries = 100)
    void orderRoundTrips(
            @ForAll long position, @ForAll long address, @ForAll @Size(32) byte[] key, @ForAll long nonce) {
        DialBackOrder order = new DialBackOrder(position, new Endpoint(address, ~address, 7650), key, nonce);

        assertThat(DialBackOrder.decode(order.encode()))
                .usingRecursiveComparison()
                .isEqualTo(order);
    }

    @Property(seed = "2")
    void arbitraryBytesAreDecodedOrMalformed(@ForAll @Size(max = 70) byte[] bytes) {
        try {
            assertThat(DialBackOrder.decode(bytes).encryptionKey()).hasSize(CryptoSuite.KEY_BYTES);
        } catch (MalformedMessageException exception) {
            assertThat(exception.getMessage()).isNotBlank();
        }
    }
}
