package tipfleet.cli;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Supplies an option that has no flag: from the environment, or else from the settings file. */
final class DefaultSettings implements IDefaultValueProvider {
    static final String OPTION = "--config";

    private final Map<String, String> environment;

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
            value = file(option.command()).getProperty(option.longestName().substring(2));
        }
        return value == null ? null : value.strip();
    }

    private @Nullable String fromEnvironment(String flag) {
        return environment.get(
                "TIPFLEET_" + flag.substring(2).toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    private Properties file(CommandSpec command) {
        Object flag = command.findOption(OPTION).getValue();
        String name = flag == null ? fromEnvironment(OPTION) : flag.toString();
        Properties settings = new Properties();
        if (name == null) {
            return settings;
        }
        try {
            settings.load(new StringReader(Files.readString(Path.of(name)).replaceFirst("^\uFEFF", "")));
        } catch (IOException | IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), "cannot read the settings file " + name + ": " + e);
        }
        for (String key : settings.stringPropertyNames()) {
            if (command.findOption("--" + key) == null) {
                throw new ParameterException(
                        command.commandLine(),
                        "%s sets '%s', but `%s` has no such option".formatted(name, key, command.qualifiedName()));
            }
        }
        return settings;
    }
}
