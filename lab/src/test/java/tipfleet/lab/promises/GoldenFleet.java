package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** What an earlier release stored, was given and answered. The README beside each archive describes it. */
record GoldenFleet(Path folder, List<JsonNode> blocks, List<JsonNode> answers) {
    static GoldenFleet unpack(String release, Path into) throws IOException, InterruptedException {
        String archive = "lab/src/test/resources/release-" + release + "/fleet.tar.gz";
        Launcher.Result tar = Launcher.run(new ProcessBuilder("tar", "-xzf", archive, "-C", into.toString()));
        assertThat(tar.status()).as(tar.err()).isZero();
        return new GoldenFleet(
                into.resolve("fleet"), lines(into.resolve("blocks.jsonl")), lines(into.resolve("answers.jsonl")));
    }

    private static List<JsonNode> lines(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .map(Http.JSON::readTree)
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
