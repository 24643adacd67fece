package net.redwater.netdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** The exit code and output of one command. */
record CommandResult(int exitCode, String stdout, String stderr) {
    static final ObjectMapper MAPPER = new ObjectMapper();

    CommandResult assertExitCode(int expected) {
        assertThat(exitCode).as("exit code of %s", this).isEqualTo(expected);
        return this;
    }

    /** Asserts exit code 2 and an error message without a stack trace. */
    void assertBadInput(String... expectedMessageParts) {
        assertThat(assertExitCode(2).stderr).contains(expectedMessageParts).doesNotContain("Exception");
    }

    JsonNode parseJson() throws IOException {
        return MAPPER.readTree(stdout);
    }
}
