package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.replica.Confirmation.Refusal;

/** docs/api.md has every code that the query port can give a client. */
class ErrorCodesTest {
    /** A code is the first text that is given to one of these. */
    private static final Pattern CODE = Pattern.compile(
            "(?:new Refused|= *\\s+of|new RestAbsence|conflict|Rejected|rejection)\\(\\s*(?:Status\\.\\w+,\\s*)?\"([a-z_]+)\"");

    /** Only a gateway hears these, and it asks another replica. */
    private static final Set<String> BETWEEN_NODES = Set.of("link_broken", "unknown_tip");

    @Test
    void everyRefusalAndErrorIsInTheManual() throws IOException {
        Set<String> codes = new TreeSet<>();
        Stream.of(Refusal.values()).map(Refusal::code).forEach(codes::add);
        try (Stream<Path> files = Files.walk(Path.of("product/src/main/java/tipfleet/serving"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                CODE.matcher(Files.readString(file)).results().forEach(found -> codes.add(found.group(1)));
            }
        }
        codes.removeAll(BETWEEN_NODES);
        String manual = Files.readString(Path.of("docs/api.md"));

        assertThat(codes).contains("upstream", "damaged_data", "state_incomplete", "block_too_old", "too_slow");
        assertThat(codes).filteredOn(code -> !manual.contains("`" + code + "`")).isEmpty();
    }
}
