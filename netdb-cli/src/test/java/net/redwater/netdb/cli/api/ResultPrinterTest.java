package net.redwater.netdb.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

final class ResultPrinterTest {
    @Test
    void emptyClientListDiffersFromAPublicRecord() {
        ObjectNode record = JsonNodeFactory.instance.objectNode();
        assertThat(ResultPrinter.formatRecord(record)).isEmpty();

        record.putArray("authorized_clients");

        assertThat(ResultPrinter.formatRecord(record)).contains("no client is authorized");
    }
}
