package tipfleet.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import tipfleet.lab.fleet.Installation;

/** Runs the real command, and returns what it printed. */
final class Cli {
    private Cli() {}

    /** An argument that is a list stands for its elements. */
    static String run(String subcommand, Object... arguments) throws Exception {
        return runExpecting(0, subcommand, arguments);
    }

    static String runExpecting(int status, String subcommand, Object... arguments) throws Exception {
        List<String> command = new ArrayList<>(Installation.command("tool", subcommand));
        for (Object argument : arguments) {
            (argument instanceof List<?> list ? list : List.of(argument)).forEach(word -> command.add(word.toString()));
        }
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(status);
        return output;
    }
}
