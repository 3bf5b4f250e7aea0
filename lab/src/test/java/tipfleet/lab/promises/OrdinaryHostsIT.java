package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.UpFleet.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.runtime.net.Credentials;

/** One node at a time, started by the launcher, on hosts that are set up in ordinary but awkward ways. */
class OrdinaryHostsIT {
    private static final int WRONG_SETTING = 2;
    private static final int TRY_AGAIN = 1;

    private final int port = FreePorts.findRange(6);

    @TempDir
    Path folder;

    private Path hosts;

    @BeforeEach
    void prepare() throws IOException {
        Credentials.generate().save(folder.resolve("credentials"));
        hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost\n");
    }

    @Test
    void onlyAWrongSettingEndsANodeForGood() throws Exception {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(feed("").awaitExit(TRY_AGAIN)).contains("cannot listen on");
        }
        assertThat(feed("", "--host", "not-yet.invalid").awaitExit(TRY_AGAIN)).contains("does not resolve");
        try (Child _ = feed("")) {
            awaitLive();
            assertThat(feed("").awaitExit(TRY_AGAIN)).contains("in use");
        }
        assertThat(feed("", "--host", "0.0.0.0", "--advertise", "localhost").awaitExit(WRONG_SETTING))
                .contains("needs certificates");
    }

    @Test
    void nodeStartsThoughNoLibraryCanBeUnpacked() throws Exception {
        try (Child _ = node("replica", "-Djava.io.tmpdir=/proc -Dio.netty.native.workdir=/proc")) {
            awaitLive();
        }
    }

    @Test
    void feedStartsInASmallContainer() throws Exception {
        try (Child _ = feed("-XX:MaxRAM=1g")) {
            awaitLive();
        }
    }

    @Test
    void nodeFollowsANameToItsNewAddressWithinSeconds() throws Exception {
        Files.writeString(hosts, "127.0.0.1 localhost\n127.0.0.2 the_coordinator\n");
        try (ServerSocket before = listen("127.0.0.2");
                ServerSocket after = listen("127.0.0.3");
                Child _ = feed("", "--coordinators", "c0=the_coordinator:" + (port + 3))) {
            before.accept().close();

            Files.writeString(hosts, "127.0.0.1 localhost\n127.0.0.3 the_coordinator\n");
            after.setSoTimeout((int) Duration.ofSeconds(20).toMillis());

            assertThat(after.accept()).isNotNull();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "replica,     JAVA_OPTS,         -XX:MaxRAM=4g,   1024",
        "replica,     JAVA_OPTS,         -XX:MaxRAM=1g,   410",
        "replica,     JAVA_OPTS,         -XX:MaxRAM=16g -XX:ActiveProcessorCount=3, 1024",
        "replica,     JAVA_OPTS,         -XX:MaxRAM=16g -XX:ActiveProcessorCount=4, 4096",
        "replica,     JAVA_OPTS,         -XX:MaxRAM=16g -XX:ActiveProcessorCount=4 -XX:-UseSerialGC -XX:+UseG1GC, 1024",
        "replica,     JAVA_OPTS,         -XX:MaxRAM=16g -XX:ActiveProcessorCount=4 -XX:MaxHeapSize=400m, 400",
        "replica,     JAVA_OPTS,         -XX:MaxRAM=16g -XX:ActiveProcessorCount=4 -XX:ErgoHeapSizeLimit=300m, 300",
        "coordinator, JAVA_OPTS,         -XX:MaxRAM=512m, 256",
        "replica,     JAVA_OPTS,         -Xmx300m,        300",
        "replica,     JAVA_TOOL_OPTIONS, -Xmx2g,          2048"
    })
    void heapFollowsTheMemoryAndTheOperator(String role, String variable, String option, long mebibytes)
            throws Exception {
        ProcessBuilder command = Launcher.command(role, "--version");
        command.environment().put(variable, option + " -XX:+PrintFlagsFinal");

        Matcher heap = Pattern.compile(" MaxHeapSize += (\\d+)")
                .matcher(Launcher.run(command).out());

        assertThat(heap.find()).isTrue();
        assertThat(Long.parseLong(heap.group(1)) >> 20).isEqualTo(mebibytes);
    }

    @Test
    void theJvmsWarningsStayOutOfWhatAToolPrints() throws Exception {
        ProcessBuilder command = Launcher.command("export", "--version");
        // No message has all of these tags, and the JVM warns of that.
        Launcher.addJvmOptions(command, "-Xlog:gc+jni+cds=warning:stderr");

        Launcher.Result result = Launcher.run(command);

        assertThat(result.out()).startsWith("tipfleet ").hasLineCount(1);
        assertThat(result.err()).contains("[warning]");
    }

    /** The internal port of a coordinator that never answers. */
    private ServerSocket listen(String address) throws IOException {
        ServerSocket socket = new ServerSocket(port + 4, 50, InetAddress.getByName(address));
        socket.setSoTimeout((int) Child.PATIENCE.toMillis());
        return socket;
    }

    private void awaitLive() {
        eventually(
                () -> Http.get(URI.create("http://127.0.0.1:" + port + "/health/live")), live -> live.status() == 200);
    }

    private Child feed(String jvmOptions, String... options) throws IOException {
        return node("feed", jvmOptions, options);
    }

    private Child node(String role, String jvmOptions, String... options) throws IOException {
        Path settings = Files.writeString(folder.resolve("node.conf"), """
            id=node
            data=data   # beside this file
            archive="archive"
            credentials=credentials
            port=%d
            coordinators=c0=127.0.0.1:%d
            """.formatted(port, port + 3));
        List<Object> arguments = new ArrayList<>(List.of(role, "--config", settings));
        arguments.addAll(List.of(options));
        ProcessBuilder command = Launcher.command(arguments.toArray());
        Launcher.addJvmOptions(command, jvmOptions + " -Djdk.net.hosts.file=" + hosts);
        return Child.start(folder, command.directory(folder.toFile()));
    }
}
