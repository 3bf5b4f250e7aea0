package tipfleet.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import tipfleet.runtime.os.TextFiles;

/** Supplies an option that has no flag: from the environment, or else from the settings file. */
final class DefaultSettings implements IDefaultValueProvider {
    static final String OPTION = "--config";

    /** Kubernetes and Docker set {@code NAME_PORT} to this for each service, and a service may be named tipfleet. */
    private static final Pattern SERVICE_LINK = Pattern.compile("(tcp|udp|sctp)://.*");

    private final Map<String, String> environment;

    /** Each file is read once, since it may be a pipe. */
    private final Map<String, Map<String, String>> files = new HashMap<>();

    DefaultSettings(Map<String, String> environment) {
        this.environment = environment;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String value = fromEnvironment(option.longestName());
        if (value == null && !option.inherited() && option.command().parent() != null) {
            value = file(option.command()).get(option.longestName().substring(2));
        }
        return value;
    }

    private @Nullable String fromEnvironment(String flag) {
        String value = environment.get(
                "TIPFLEET_" + flag.substring(2).toUpperCase(Locale.ROOT).replace('-', '_'));
        return value == null || value.isBlank() || SERVICE_LINK.matcher(value).matches() ? null : value.strip();
    }

    private Map<String, String> file(CommandSpec command) {
        Object flag = command.findOption(OPTION).getValue();
        String name = flag == null ? fromEnvironment(OPTION) : flag.toString();
        if (name == null) {
            return Map.of();
        }
        Map<String, String> settings = files.computeIfAbsent(name, _ -> read(name, command));
        for (String key : settings.keySet()) {
            if (command.findOption("--" + key) == null && !isForAnotherCommand(key, command)) {
                throw new ParameterException(
                        command.commandLine(),
                        "%s sets '%s', but `%s` has no such option".formatted(name, key, command.qualifiedName()));
            }
        }
        return settings;
    }

    /** The publisher's file and the operator's are each for several commands, and some of those need only a part. */
    private static boolean isForAnotherCommand(String key, CommandSpec command) {
        Object other = switch (command.userObject()) {
            case PublishCommand _ -> new FollowCommand();
            case BackupCommand _, ExportCommand _ -> new RestoreCommand();
            default -> null;
        };
        return other != null
                && CommandSpec.forAnnotatedObject(other, CommandLine.defaultFactory())
                                .findOption("--" + key)
                        != null;
    }

    private static Map<String, String> read(String name, CommandSpec command) {
        try {
            return SettingsFile.parse(TextFiles.lines(Path.of(name)));
        } catch (IOException e) {
            throw new ParameterException(command.commandLine(), "cannot read the settings file " + name + ": " + e);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), "in the settings file " + name + ", " + e.getMessage());
        }
    }
}
