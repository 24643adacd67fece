package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a router writes if it stops after it has signed its record, and before that record is saved. */
class RestoreDetectorTest {
    private static final long SIGNED_VERSION = 700;

    @TempDir
    private Path directory;

    private final CryptoSuite crypto = new StandardCryptoSuite();
    private final RouterIdentity identity = RouterIdentity.derive(crypto, new byte[32]);
    private final RouterRecord body =
            new RouterRecord(identity.encryptionKeyPair().getPublicKey(), null, false, Map.of());
    private final SignedRecord record =
            SignedRecord.sign(crypto, NetworkParameters.createDefault(7), identity, SIGNED_VERSION, 1, body.encode());

    @Test
    void firstRunWritesTheSignedVersion() throws IOException {
        assertThat(stopBeforeSave("", true)).isEqualTo("700");
    }

    @Test
    void runAfterACleanStopWritesTheHigherVersion() throws IOException {
        assertThat(stopBeforeSave("500", false)).isEqualTo("700");
        assertThat(stopBeforeSave("900", false)).isEqualTo("900");
    }

    @Test
    void runAfterACrashWritesNoVersion() throws IOException {
        assertThat(stopBeforeSave("", false)).isEmpty();
    }

    @Test
    void stopNeedsNoFreeDiskSpace() throws IOException {
        Path file = Files.writeString(directory.resolve("last-stop"), "500");
        RestoreDetector detector = new RestoreDetector(file, false);
        BasicFileAttributes attributesAtStart = Files.readAttributes(file, BasicFileAttributes.class);
        assertThat(Files.readString(file)).isBlank();

        detector.close();

        BasicFileAttributes attributesAtStop = Files.readAttributes(file, BasicFileAttributes.class);
        assertThat(attributesAtStop.fileKey()).isEqualTo(attributesAtStart.fileKey());
        assertThat(attributesAtStop.size()).isEqualTo(attributesAtStart.size());
        assertThat(Files.readString(file).strip()).isEqualTo("500");
    }

    @Test
    @KnownIssue(bug = "1072", failure = "report of a restore")
    void crashAfterAFailedVersionWriteIsNoRestore() throws IOException {
        Path file = directory.resolve("last-stop");
        new RestoreDetector(file, false).createObserver().signatureListener().accept(record);

        try (RestoreDetector detector = new RestoreDetector(file, false)) {
            detector.recordStoredVersion(SIGNED_VERSION - 1);

            assertThat(detector.isRestoreProven(new OperationResult.Found(record, body, true)))
                    .as("report of a restore")
                    .isFalse();
        }
    }

    private String stopBeforeSave(String previousText, boolean isFirstStart) throws IOException {
        Path file = Files.writeString(directory.resolve("last-stop"), previousText);
        try (RestoreDetector detector = new RestoreDetector(file, isFirstStart)) {
            detector.createObserver().signatureListener().accept(record);
        }
        return Files.readString(file).strip();
    }
}
