package net.redwater.netdb.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.util.function.UnaryOperator;
import net.redwater.netdb.cli.api.TargetReader.Line;
import net.redwater.netdb.core.record.RecordKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TargetReaderTest {
    private static final RecordKey KEY = new RecordKey(1, 2, 3, 4);

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void skipsMarksCommentsAndBlankLinesButCountsThem(String lineBreak) throws IOException {
        TargetReader reader =
                createReader(String.join(lineBreak, "\uFEFF" + KEY, "", "# comment", "\t" + KEY + " # mail"));

        assertThat(reader.readLine()).isEqualTo(new Line.Valid(1, KEY));
        assertThat(reader.readLine()).isEqualTo(new Line.Valid(4, KEY));
        assertThat(reader.readLine()).isNull();
    }

    @Test
    void reportsEachInvalidLineAndContinues() throws IOException {
        TargetReader reader = createReader("secret\n" + " ".repeat(100_000) + KEY + "\na\0b\0\n" + KEY + "\n");

        assertThat(reader.readLine().toString())
                .contains("number=1", "found 6 characters")
                .doesNotContain("secret");
        assertThat(reader.readLine().toString()).contains("number=2", "over 1024 characters");
        assertThat(reader.readLine().toString()).contains("number=3", "UTF-16");
        assertThat(reader.readLine()).isEqualTo(new Line.Valid(4, KEY));
        assertThat(reader.readLine()).isNull();
    }

    private static TargetReader createReader(String text) {
        return new TargetReader(new StringReader(text), UnaryOperator.identity());
    }
}
