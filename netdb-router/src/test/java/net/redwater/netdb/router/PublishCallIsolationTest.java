package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An invalid call does not affect another call for its service. The founders are closed, so valid calls stay in progress. */
@Timeout(120)
class PublishCallIsolationTest {
    private static final ServiceRecord RECORD = createRecord(new RecordKey(1, 2, 3, 4));

    @TempDir
    private static Path directory;

    private static Router host;

    @BeforeAll
    static void startHost() throws IOException {
        LoopbackNetwork network = new LoopbackNetwork(directory);
        network.close();
        host = network.startRouter("host");
    }

    @AfterAll
    static void stopHost() {
        host.close();
    }

    @Test
    void retiredKeyDoesNotCancelThePublishOfTheCurrentKey() throws IOException {
        ServiceIdentity master = ServiceKeyFile.create(directory.resolve("master.key"));
        Instant now = Instant.now();
        ServiceIdentity retired =
                master.delegate(new StandardCryptoSuite(), now.minusSeconds(10), now.plusSeconds(3600));
        ServiceIdentity current = master.delegate(new StandardCryptoSuite(), now, now.plusSeconds(3600));

        CompletableFuture<PublishResult> publish = host.publishOnce(current, RECORD);
        var unused = host.publishOnce(retired, RECORD);

        assertThat(publish.join()).isNotEqualTo(new Failure.Unavailable("the publication was closed"));
    }

    @Test
    void nullGatewayDoesNotBlockALaterRegistration() throws IOException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("service.key"));
        assertThatThrownBy(() ->
                        host.getServices().register(service, createRecord(null)).join())
                .isInstanceOf(RuntimeException.class);

        host.getServices().register(service, RECORD).join();

        assertThat(host.getServices().list().join()).as("registered services").hasSize(1);
    }

    private static ServiceRecord createRecord(RecordKey gateway) {
        return new ServiceRecord(List.of(new EntryPoint(gateway, 1, EntryPoint.RECORD_EXPIRY)), Map.of());
    }
}
