package tipfleet.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import tipfleet.bulk.ImportShare;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.Units;

/** The {@code tipfleet} command. */
@Command(
        name = "tipfleet",
        description = "Ledger read replicas that give the same answer from any server.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        showDefaultValues = true,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpAutoWidth = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class Main {
    private static final int EXIT_SETUP = 2;

    public static final List<Class<?>> COMMANDS = List.of(
            StatusCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            InitCommand.class,
            CredentialsCommand.class,
            CoordinatorCommand.class,
            FeedCommand.class,
            ReplicaCommand.class,
            GatewayCommand.class,
            FollowCommand.class,
            PublishCommand.class,
            DrainCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            RewindCommand.class,
            IndexCommand.class,
            MembersCommand.class);

    // DefaultSettings reads the value; it is declared here so that every command accepts and describes it.
    @SuppressWarnings("UnusedVariable")
    @Option(
            names = DefaultSettings.OPTION,
            paramLabel = "FILE",
            scope = CommandLine.ScopeType.INHERIT,
            description = "A file of name=value lines with defaults for these options. A flag wins over the"
                    + " environment (TIPFLEET_BASE_PORT for --base-port), and that over the file.")
    private @Nullable Path config;

    private Main() {}

    public static void main(String[] args) {
        Lifecycle.configureNames();
        System.exit(commandLine(COMMANDS, System.getenv(), args).execute(args));
    }

    public static CommandLine commandLine(List<Class<?>> commands, Map<String, String> environment, String... args) {
        CommandLine root = new CommandLine(new Main());
        commandsFor(commands, args).forEach(root::addSubcommand);
        root.addSubcommand(CommandLine.HelpCommand.class);
        return root.registerConverter(Duration.class, explained(Units::duration))
                .registerConverter(Endpoint.class, explained(Endpoint::parse))
                .registerConverter(Seats.class, explained(Seats::parse))
                .registerConverter(ImportShare.class, explained(ImportShare::parse))
                .registerConverter(Hash.class, explained(Hash::parse))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setDefaultValueProvider(new DefaultSettings(environment))
                .setParameterExceptionHandler(Main::reportUsage)
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    /** Only the command that is named, if one is: describing them all would take a third of a node's start on one core. */
    private static List<Class<?>> commandsFor(List<Class<?>> commands, String[] args) {
        List<Class<?>> named = commands.stream()
                .filter(type -> args.length > 0
                        && args[0].equals(type.getAnnotation(Command.class).name()))
                .toList();
        return named.isEmpty() ? commands : named;
    }

    public static <T> ITypeConverter<T> explained(Function<String, T> parse) {
        return text -> {
            try {
                return parse.apply(text.strip());
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        };
    }

    private static int reportUsage(CommandLine.ParameterException error, String[] args) {
        CommandLine command = error.getCommandLine();
        command.getErr().println("tipfleet: " + error.getMessage());
        CommandLine.UnmatchedArgumentException.printSuggestions(error, command.getErr());
        command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
        return EXIT_SETUP;
    }

    private static int reportFailure(Exception error, CommandLine command, CommandLine.ParseResult parsed)
            throws Exception {
        if (!(error instanceof SetupException
                || error instanceof ApiException
                || error instanceof IOException
                || error instanceof UncheckedIOException)) {
            throw error;
        }
        // The message of a file system's exception is only the path, so its type has to say the rest.
        command.getErr().println("tipfleet: " + (error instanceof FileSystemException ? error : error.getMessage()));
        // Only a wrong setting gives status 2, after which no supervisor should start the node again.
        return error instanceof SetupException ? EXIT_SETUP : 1;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tipfleet " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
