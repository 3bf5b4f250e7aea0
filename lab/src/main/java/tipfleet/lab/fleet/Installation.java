package tipfleet.lab.fleet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tipfleet.runtime.os.SetupException;

/** Where this copy of tipfleet lives, as its launcher found it. */
public final class Installation {
    /** These load only the product. */
    private static final Set<String> NODES = Set.of("coordinator", "feed", "replica", "gateway", "follow");

    private Installation() {}

    /** A file under {@code etc/}. */
    public static Path etc(String name) {
        return located("tipfleet.home").resolve("etc").resolve(name);
    }

    /** Runs one of tipfleet's commands as the launcher would, with the JVM options in {@code etc/jvm/OPTIONS.options}. */
    public static List<String> command(String options, String subcommand) {
        return command(options, List.of(), subcommand);
    }

    /** The same with further JVM options, which {@code JAVA_OPTS} can override. */
    static List<String> command(String options, List<String> jvmOptions, String subcommand) {
        Path jar = located("tipfleet.jar");
        Path main = NODES.contains(subcommand) ? jar : jar.resolveSibling("tipfleet-lab.jar");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + etc("jvm/" + options + ".options"));
        Path cache = aotCache(options);
        if (cache.toFile().lastModified() > jar.toFile().lastModified()) {
            command.add("-XX:AOTCache=" + cache);
        }
        command.add("-Djava.library.path=" + jar.resolveSibling("lib/native"));
        command.addAll(jvmOptions);
        Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault("JAVA_OPTS", ""))
                .results()
                .forEach(option -> command.add(option.group()));
        command.add("-Dtipfleet.home=" + located("tipfleet.home"));
        command.addAll(List.of("-Dtipfleet.jar=" + jar, "-jar", main.toString(), subcommand));
        return List.copyOf(command);
    }

    /** Where the JVM's ahead-of-time cache for those options is, if one has been made. */
    public static Path aotCache(String options) {
        return located("tipfleet.jar").resolveSibling(options + ".aot");
    }

    private static Path located(String property) {
        String path = System.getProperty(property);
        if (path == null) {
            throw new SetupException("start this command with the tipfleet script, which sets " + property);
        }
        return Path.of(path).toAbsolutePath();
    }
}
