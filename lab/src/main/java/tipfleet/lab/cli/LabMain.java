package tipfleet.lab.cli;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine;
import tipfleet.cli.Main;

/** The {@code tipfleet} command, with the lab's commands beside the product's. */
public final class LabMain {
    private static final List<Class<?>> COMMANDS = Stream.<List<Class<?>>>of(
                    List.of(UpCommand.class),
                    Main.COMMANDS,
                    List.of(
                            TrainCommand.class,
                            SyntheticCommand.class,
                            LoadCommand.class,
                            BenchCommand.class,
                            ChaosCommand.class,
                            CheckCommand.class,
                            SwarmCommand.class))
            .flatMap(List::stream)
            .toList();

    private LabMain() {}

    public static void main(String[] args) {
        System.exit(commandLine(System.getenv(), args).execute(args));
    }

    static CommandLine commandLine(Map<String, String> environment, String... args) {
        return Main.commandLine(COMMANDS, environment, args);
    }
}
