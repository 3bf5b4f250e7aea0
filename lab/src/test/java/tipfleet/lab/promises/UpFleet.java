package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Ports;
import tipfleet.testing.Signals;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A fleet from {@code ./tipfleet up}, driven through nothing but what the outside contract names. */
final class UpFleet implements AutoCloseable {
    private static final int PORTS = 64;

    private final Path home;
    private final Path directory;
    private final List<Object> command = new ArrayList<>();
    private final Map<String, ProcessHandle> processes = new HashMap<>();
    private Process up;
    private JsonNode file;

    UpFleet(Path directory, Object... options) throws IOException {
        this(Launcher.HOME, directory, List.of(options));
    }

    /** A fleet of the release that is installed at {@code home}. */
    UpFleet(Path home, Path directory, List<Object> options) throws IOException {
        this.home = home;
        this.directory = directory;
        command.addAll(List.of("up", "--dir", directory, "--base-port", FreePorts.findRange(PORTS)));
        command.addAll(options);
        up();
    }

    /** Runs {@code up}, for the first time or again, and returns once it has written fleet.json. */
    void up() throws IOException {
        Path fleetFile = directory.resolve("fleet.json");
        Path output = output();
        Files.deleteIfExists(fleetFile);
        up = Launcher.commandAt(home, command.toArray())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        new Child(up, output)
                .awaitReady(Http.PATIENCE.multipliedBy(3), () -> Files.exists(fleetFile), written -> written);
        file = Http.JSON.readTree(fleetFile);
        for (JsonNode node : file.path("nodes")) {
            processes.put(
                    node.path("id").asString(),
                    ProcessHandle.of(node.path("pid").asLong()).orElseThrow());
        }
    }

    void upWithReplicas(int count) throws IOException {
        command.set(command.indexOf("--replicas") + 1, count);
        up();
    }

    /** The file that has what {@code up} printed. */
    Path output() {
        return directory.resolveSibling(directory.getFileName() + ".out");
    }

    Path directory() {
        return directory;
    }

    List<String> ids() {
        return ids(_ -> true);
    }

    List<String> ids(String role) {
        return ids(node -> node.path("role").asString().equals(role));
    }

    private List<String> ids(Predicate<JsonNode> wanted) {
        return file.path("nodes")
                .valueStream()
                .filter(wanted)
                .map(node -> node.path("id").asString())
                .toList();
    }

    JsonNode node(String id) {
        return file.path("nodes")
                .valueStream()
                .filter(node -> node.path("id").asString().equals(id))
                .findFirst()
                .orElseThrow();
    }

    URI url(String id) {
        return URI.create(node(id).path("url").asString());
    }

    Path data(String id) {
        return Path.of(node(id).path("data").asString());
    }

    String feed() {
        return ids("feed").getFirst();
    }

    List<URI> replicas() {
        return ids("replica").stream().map(this::url).toList();
    }

    boolean isRunning(String id) {
        return processes.get(id).isAlive();
    }

    HttpRequest.Builder authorized(String id, String path) {
        return HttpRequest.newBuilder(url(id).resolve(path))
                .header("Authorization", "Bearer " + file.path("token").asString());
    }

    Http post(String query, String body) throws IOException, InterruptedException {
        return Http.send(authorized(feed(), "/v1/blocks" + query)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    /** Posts as a publisher must, again after a 429 or 503, and returns the feed's first other word. */
    Http offer(String query, Object block) {
        return eventually(() -> post(query, block.toString()), reply -> reply.status() != 429 && reply.status() != 503);
    }

    void publish(HandLedger.Block block) {
        Http reply = offer("", block);
        assertThat(reply.status()).as(reply.text()).isEqualTo(202);
    }

    void publishAndAwaitTip(HandLedger.Block block) {
        Http reply = offer("?wait=tip", block);
        assertThat(reply.status()).as(reply.text()).isEqualTo(202);
    }

    /** Publishes new blocks after this one, and returns the last once it is the tip. */
    HandLedger.Block publishBranch(HandLedger ledger, HandLedger.Block from, int length) {
        HandLedger.Block block = from;
        for (int i = 0; i < length; i++) {
            block = ledger.after(block, 3);
            publish(block);
        }
        publishAndAwaitTip(block);
        return block;
    }

    /** Asks one replica until it does not refuse. */
    Http query(String replica, String path) {
        return eventually(() -> Http.get(url(replica).resolve(path)), reply -> reply.status() != 503);
    }

    /** A coordinator's view, once it is as wanted. */
    JsonNode awaitView(String coordinator, Predicate<JsonNode> wanted) {
        return eventually(() -> Http.send(authorized(coordinator, "/v1/fleet")).json(), wanted);
    }

    /** Only a founder knows what its founding waits for, so every node is asked. */
    String alarmsOfRunningCoordinators() {
        return ids("coordinator").stream()
                .filter(this::isRunning)
                .map(node -> awaitView(node, _ -> true).path("alarms"))
                .toList()
                .toString();
    }

    String leader() {
        return awaitView(
                        ids("coordinator").stream()
                                .filter(this::isRunning)
                                .findFirst()
                                .orElseThrow(),
                        view -> {
                            String leader = view.path("leader").asString("");
                            return processes.containsKey(leader) && isRunning(leader);
                        })
                .path("leader")
                .asString();
    }

    Launcher.Result export(Object... arguments) throws IOException, InterruptedException {
        return run("export", arguments);
    }

    /** Runs a command of {@code tipfleet} on this fleet's folder. */
    Launcher.Result run(String name, Object... arguments) throws IOException, InterruptedException {
        List<Object> words = new ArrayList<>(List.of(name, "--dir", directory));
        words.addAll(List.of(arguments));
        return Launcher.run(words.toArray());
    }

    void kill(String id) {
        processes.get(id).destroyForcibly();
        processes.get(id).onExit().join();
    }

    /** Returns once every thread has stopped, which on a busy machine is some time after the signal was sent. */
    void pause(String id) throws IOException, InterruptedException {
        signal("STOP", id);
        Signals.awaitStopped(processes.get(id).pid());
    }

    void resume(String id) throws IOException, InterruptedException {
        signal("CONT", id);
    }

    /** The replica must have been started with {@code --drills}. */
    void stallImports(String id, Duration length) throws IOException, InterruptedException {
        Endpoint internal = Ports.internal(new Endpoint(url(id).getHost(), url(id).getPort()));
        try (ApiClient api = new ApiClient(Credentials.load(FleetFile.credentials(directory)))) {
            URI stall = api.uri(internal, "/v1/drills/stall-imports?for=" + length.toMillis() + "ms");
            api.post(stall, Map.of(), JsonNode.class, Http.PATIENCE);
        }
    }

    private void signal(String name, String id) throws IOException, InterruptedException {
        shell("kill -%s %d".formatted(name, processes.get(id).pid()));
    }

    /** Runs the node's {@code command}, from a folder that has nothing to do with the fleet. */
    void restart(String id, String... moreOptions) throws IOException {
        restart(id, builder -> builder.command().addAll(List.of(moreOptions)));
    }

    void restart(String id, Consumer<ProcessBuilder> adjust) throws IOException {
        List<String> command =
                node(id).path("command").valueStream().map(JsonNode::asString).toList();
        ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(command))
                .directory(new File("/"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolveSibling(id + ".restarted.log").toFile()));
        adjust.accept(builder);
        processes.put(id, builder.start().toHandle());
    }

    /** Starts a new replica as an operator would: with another's command, and its own name, folder and port. */
    void addReplica(String id) throws IOException {
        int port = FreePorts.findRange(Ports.PER_NODE);
        ObjectNode node = (ObjectNode) node(ids("replica").getFirst()).deepCopy();
        List<String> command = new ArrayList<>(
                node.path("command").valueStream().map(JsonNode::asString).toList());
        Map.of("--id", id, "--data", directory.resolve(id).toString(), "--port", Integer.toString(port))
                .forEach((option, value) -> command.set(command.indexOf(option) + 1, value));
        node.put("id", id)
                .put("url", "http://127.0.0.1:" + port)
                .put("data", directory.resolve(id).toString())
                .set("command", Http.JSON.valueToTree(command));
        file.withArrayProperty("nodes").add(node);
        restart(id);
    }

    /** Sends SIGTERM to one node, and waits for it. */
    void terminate(String id) {
        processes.get(id).destroy();
        processes.get(id).onExit().join();
    }

    void wipe(String id) throws IOException, InterruptedException {
        shell("rm -r \"$0\" && mkdir \"$0\"", data(id));
    }

    /** Starts every node, all of which are down, on an empty folder, and gives the command that the coordinator then asks for. */
    void restoreFromTheArchive(String... options) throws IOException, InterruptedException {
        restoreFromTheArchive(_ -> {}, options);
    }

    void restoreFromTheArchive(Consumer<ProcessBuilder> adjust, String... options)
            throws IOException, InterruptedException {
        for (String node : ids()) {
            if (Files.exists(data(node))) {
                wipe(node);
            }
            restart(node, adjust);
        }
        awaitTheCallForARestore();
        Launcher.Result restore = options.length == 0 ? run("restore", "--force") : run("restore", (Object[]) options);
        assertThat(restore.status()).as(restore.err()).isZero();
    }

    void awaitTheCallForARestore() {
        for (String node : ids("coordinator")) {
            awaitView(node, view -> view.path("alarms").toString().contains("tipfleet restore"));
        }
    }

    /** Copies the data of a node that is down, and returns the copy. */
    Path copyData(String id) throws IOException, InterruptedException {
        Path copy = directory.resolveSibling(id + ".copy");
        shell("rm -rf \"$1\" && cp -a \"$0\" \"$1\"", data(id), copy);
        return copy;
    }

    /** The stopped node goes on with a copy, so that its own files can come back as a rolled-back volume's would. */
    Path setDataAside(String id) throws IOException, InterruptedException {
        Path original = directory.resolveSibling(id + ".original");
        shell("mv \"$0\" \"$1\" && cp -a \"$1\" \"$0\"", data(id), original);
        return original;
    }

    void putDataBack(String id, Path original) throws IOException, InterruptedException {
        shell("rm -r \"$1\" && mv \"$0\" \"$1\"", original, data(id));
    }

    void restoreData(String id, Path copy) throws IOException, InterruptedException {
        shell("rm -r \"$1\" && cp -a \"$0\" \"$1\"", copy, data(id));
    }

    /** Sends SIGTERM to {@code up}, and waits for it. */
    void stop() {
        up.destroy();
        await().atMost(Http.PATIENCE).until(() -> !up.isAlive());
    }

    @Override
    public void close() {
        List.copyOf(processes.keySet()).forEach(this::kill);
        stop();
    }

    static <T> T eventually(Callable<T> ask, Predicate<T> wanted) {
        return await().atMost(Http.PATIENCE)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(25))
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(ask, wanted);
    }

    private static void shell(String script, Path... paths) throws IOException, InterruptedException {
        List<String> words = new ArrayList<>(List.of("sh", "-c", script));
        List.of(paths).forEach(path -> words.add(path.toString()));
        assertThat(new ProcessBuilder(words).start().waitFor()).as(script).isZero();
    }
}
