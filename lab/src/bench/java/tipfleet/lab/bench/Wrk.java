package tipfleet.lab.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds a server's highest rate with wrk: a closed loop over kept-alive connections, without pipelining. */
record Wrk(Path folder, String cores) {
    static final int CONNECTIONS = 64;
    private static final int PATHS = 500_000;

    /** {@code failures} are the responses of status 400 and above, which include true "not found" answers. */
    record Result(double perSecond, double failuresPerSecond, String p99) {}

    Path paths(String name, Supplier<String> paths) throws IOException {
        return Files.write(
                folder.resolve(name.replace(' ', '-') + ".paths"),
                Stream.generate(paths).limit(PATHS).toList());
    }

    double rate(URI server, Path paths, int seconds) throws IOException, InterruptedException {
        return run(server, paths, seconds, CONNECTIONS).perSecond();
    }

    Result run(URI server, Path paths, int seconds, int connections) throws IOException, InterruptedException {
        String output = Programs.run(Programs.on(
                cores,
                "wrk",
                "-t2",
                "-c" + connections,
                "-d" + seconds,
                "--latency",
                "-s",
                "bench/paths.lua",
                server,
                "--",
                paths));
        double rate = Programs.figure(output, "Requests/sec: +([0-9.]+)");
        double failed =
                Programs.figure(output, "3xx responses: ([0-9]+)") / Programs.figure(output, "([0-9]+) requests in");
        return new Result(rate, rate * failed, output.replaceFirst("(?s).* 99% +(\\S+).*", "$1"));
    }
}
