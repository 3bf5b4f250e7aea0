package tipfleet.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code tipfleet} command. */
@Command(
        name = "tipfleet",
        description = "Ledger read replicas that give the same answer from any server.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            UpCommand.class,
            StatusCommand.class,
            ExportCommand.class,
            InitCommand.class,
            CoordinatorCommand.class,
            FeedCommand.class,
            ReplicaCommand.class,
            SyntheticCommand.class,
            FollowCommand.class,
            PublishCommand.class,
            DrainCommand.class,
            MembersCommand.class,
            LoadCommand.class,
            BenchCommand.class,
            ChaosCommand.class,
            CheckCommand.class,
            SwarmCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Main()).execute(args));
    }
}
