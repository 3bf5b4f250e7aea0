package tipfleet.lab.bench;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.runtime.os.Folders;

/** A throw-away PostgreSQL on some cores. It trusts the user {@code bench}, and has its Unix socket in its folder. */
record PostgresServer(Path programs, Path folder, String cores, String settings, int port) implements AutoCloseable {
    PostgresServer(Path programs, Path folder, String cores, String settings) {
        this(programs, folder.toAbsolutePath(), cores, settings, FreePorts.findRange(1));
    }

    void create() throws IOException, InterruptedException {
        Files.setPosixFilePermissions(Files.createDirectory(folder), PosixFilePermissions.fromString("rwxrwxrwx"));
        run("initdb", "--no-sync", "--auth=trust", "--username=bench", "--locale=C");
        start();
    }

    void start() throws IOException, InterruptedException {
        String options = "-p " + port + " -h 127.0.0.1 -k " + folder + " " + settings;
        run("pg_ctl", "start", "--log=" + folder.resolve("log"), "--options=" + options);
    }

    void stop() throws IOException, InterruptedException {
        run("pg_ctl", "stop");
    }

    /** The ids of its present processes, each under a name of its own. */
    Map<String, Long> processes() throws IOException {
        String pid = Files.readAllLines(folder.resolve("data/postmaster.pid")).getFirst();
        ProcessHandle first = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
        return Stream.concat(Stream.of(first), first.children())
                .collect(toMap(process -> "postgres-" + process.pid(), ProcessHandle::pid));
    }

    @Override
    public void close() throws IOException {
        try {
            run("pg_ctl", "stop", "--mode=immediate");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        Folders.delete(folder);
    }

    private void run(String program, String... arguments) throws IOException, InterruptedException {
        List<String> command = Programs.on(cores, programs.resolve(program), "--pgdata=" + folder.resolve("data"));
        command.addAll(List.of(arguments));
        if (System.getProperty("user.name").equals("root")) {
            // PostgreSQL refuses to run as root.
            command.addAll(
                    0, List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "env", "--chdir=/"));
        }
        Programs.run(command);
    }
}
