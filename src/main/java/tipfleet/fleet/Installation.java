package tipfleet.fleet;

import java.nio.file.Path;
import java.util.List;
import tipfleet.node.SetupException;

/** Where this copy of tipfleet lives, as its launcher found it. */
public final class Installation {
    private Installation() {}

    /** A file under {@code etc/}. */
    public static Path etc(String name) {
        return located("tipfleet.home").resolve("etc").resolve(name);
    }

    /** Runs one of tipfleet's commands as the launcher would, with the JVM options in {@code etc/jvm/OPTIONS.options}. */
    public static List<String> command(String options, String subcommand) {
        Path jar = located("tipfleet.jar");
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + etc("jvm/" + options + ".options"),
                "-Dtipfleet.home=" + located("tipfleet.home"),
                "-Dtipfleet.jar=" + jar,
                "-jar",
                jar.toString(),
                subcommand);
    }

    private static Path located(String property) {
        String path = System.getProperty(property);
        if (path == null) {
            throw new SetupException("start this command with the tipfleet script, which sets " + property);
        }
        return Path.of(path).toAbsolutePath();
    }
}
