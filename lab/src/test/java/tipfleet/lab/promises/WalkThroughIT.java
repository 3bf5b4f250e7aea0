package tipfleet.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;

/**
 * Follows docs/walk-through.md as a reader does. Each fence names a terminal: {@code sh} is pasted into it, and {@code text} is all that it
 * prints next. Only the ports differ from the page's.
 */
@Tag("tools")
class WalkThroughIT {
    private static final int PAGE_BASE_PORT = 7000;
    private static final int PORTS = 22;
    private static final Pattern PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:)\\d+");
    private static final Pattern FENCE = Pattern.compile(
            "^```(?<kind>\\w+) ?(?<terminal>\\w*)\n(?<body>.*?)^```$", Pattern.MULTILINE | Pattern.DOTALL);

    @TempDir
    private Path folder;

    private final Map<String, Terminal> terminals = new TreeMap<>();

    @AfterEach
    void closeTerminals() {
        terminals.values().forEach(terminal -> terminal.shell.close());
    }

    @Test
    void walkThroughsCommandsPrintTheAnswersThatItShows() throws IOException {
        Files.createSymbolicLink(folder.resolve("tipfleet"), Launcher.HOME.resolve("tipfleet"));
        String page = onFreePorts(Files.readString(Launcher.HOME.resolve("docs/walk-through.md")));
        List<MatchResult> fences = FENCE.matcher(page).results().toList();
        assertThat(fences).extracting(fence -> fence.group("kind")).containsOnly("sh", "text");

        for (MatchResult fence : fences) {
            String name = fence.group("terminal");
            assertThat(name).as("the terminal of %s", fence.group()).isNotEmpty();
            if (!terminals.containsKey(name)) {
                terminals.put(name, new Terminal(folder));
            }
            if (fence.group("kind").equals("sh")) {
                terminals.get(name).paste(fence.group("body"));
            } else {
                terminals.get(name).expect(fence.group("body"));
            }
        }
        terminals.values().forEach(Terminal::awaitShown);
    }

    private static String onFreePorts(String page) throws IOException {
        int base = FreePorts.findRange(PORTS);
        return PORT.matcher(page)
                .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) - PAGE_BASE_PORT + base))
                .replace("./tipfleet up ", "./tipfleet up --base-port " + base + " ");
    }

    private static final class Terminal {
        private final Child shell;
        private final StringBuilder shown = new StringBuilder();

        Terminal(Path folder) throws IOException {
            shell = Child.start(folder, new ProcessBuilder("bash").directory(folder.toFile()));
        }

        void paste(String commands) throws IOException {
            shell.process().outputWriter(UTF_8).append(commands).flush();
        }

        /** An indented line goes on with the one before it. */
        void expect(String answer) {
            shown.append(answer.replaceAll("\n +", ""));
            awaitShown();
        }

        /** Three dots stand for any lines if they have a line to themselves, and otherwise for digits. */
        void awaitShown() {
            String wanted = Pattern.quote(shown.toString())
                    .replace("\n…\n", "\n\\E(?s:.*)\\Q")
                    .replace("…", "\\E[0-9a-f]+\\Q");
            await().atMost(Child.PATIENCE)
                    .untilAsserted(() -> assertThat(shell.output()).matches(wanted));
        }
    }
}
