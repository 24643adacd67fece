package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;

/** Builds request bodies. */
final class TestRequests {
    private TestRequests() {}

    /** Returns the contents of a new service key file. */
    static String createKeyText() {
        try {
            Path keyFile = Files.createTempDirectory("netdb-").resolve("service.key");
            ServiceKeyFile.create(keyFile);
            String text = Files.readString(keyFile);
            Files.delete(keyFile);
            Files.delete(keyFile.getParent());
            return text;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static ObjectNode createPublishBody(String keyText, ServiceRecord record) {
        return ResultJson.addServiceRecord(JsonNodeFactory.instance.objectNode().put("key", keyText), record, null);
    }
}
