package tipfleet.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.serving.api.WatchedLedger;
import tipfleet.serving.api.Watcher;
import tipfleet.storage.archive.FolderStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.catalog.ArchivedCatalogs;

/** Streams that watch accounts, and posts of accounts, on a whole fleet with its real indexes. */
class WatchIT {
    private static final List<String> SERVERS = List.of("gateway-0", "gateway-1", "replica-0", "replica-1");

    private final WatchedLedger ledger = new WatchedLedger(1);
    private final Random random = new Random(1);
    private final List<Watcher> watchers = new ArrayList<>();

    @TempDir
    private Path folder;

    private UpFleet fleet;
    private Block tip;

    @AfterEach
    void stop() throws IOException {
        for (Watcher watcher : watchers) {
            watcher.close();
        }
        fleet.close();
    }

    @Test
    void noMatchingBlockIsSkippedOrRepeatedThroughForksRewindsDeathsAndOldHistory() throws Exception {
        fleet = new UpFleet(
                folder.resolve("fleet"), "--replicas", 2, "--coordinators", 1, "--gateways", 2, "--ledger", "none");
        Block first = ledger.after(null, 3, 2);
        post(first, "?wait=tip");
        addWatchers(first);

        for (int step = 0; step < 24; step++) {
            String victim = step % 8 == 3 ? SERVERS.get(step / 8 + 1) : null;
            if (victim != null) {
                fleet.kill(victim);
            }
            publishBranch(step % 3 == 2 ? ancestor(1 + random.nextInt(6)) : tip, 1 + random.nextInt(7));
            for (Watcher watcher : watchers) {
                if (random.nextInt(4) == 0) {
                    connect(watcher);
                } else if (random.nextBoolean()) {
                    catchUp(watcher);
                }
            }
            if (victim != null) {
                fleet.restart(victim);
            }
        }
        Block busy = ledger.after(tip, 400, 300);
        post(busy, "?wait=tip");
        publishFile(tip, 400);
        catchUpAll();

        Block left = tip;
        Block shared = ancestor(60);
        publishFile(shared, 62);
        catchUp(watchers.getFirst());
        Block returned = ledger.after(left, 5, 2);
        List<Block> back = ledger.chainTo(returned);
        publish(back.subList(back.indexOf(shared) + 1, back.size()));
        assertThat(fleet.run("rewind", "--to", shared.hash()).status()).isZero();
        tip = returned;
        catchUpAll();
        assertThat(watchers).allMatch(watcher -> watcher.forks > 0);

        awaitSealed(busy.height());
        fleet.kill("replica-0");
        fleet.wipe("replica-0");
        fleet.restart("replica-0");
        fleet.query("replica-0", "/v1/tip");
        fleet.kill("replica-1");
        addWatchers(first);
        catchUpAll();
        for (Block block : List.of(tip, ancestor(20), busy, ledger.chainTo(tip).get(9))) {
            for (int count : List.of(1, 100, 10_000)) {
                assertPost(block, accounts(IntStream.range(290, 290 + count)));
                assertPost(block, accounts(IntStream.range(0, count)));
            }
        }
    }

    private void assertPost(Block block, Set<Address> accounts) {
        for (String server : List.of("gateway-0", "replica-0")) {
            HttpRequest.Builder post = HttpRequest.newBuilder(
                            fleet.url(server).resolve("/v1/blocks/" + block.hash() + "/payments"))
                    .POST(HttpRequest.BodyPublishers.ofString(WatchedLedger.body(accounts)));
            Http reply = UpFleet.eventually(() -> Http.send(post), answer -> answer.status() != 503);

            assertThat(Http.JSON.readTree(reply.text()).at("/data/items").toString())
                    .isEqualTo(ledger.expected(block, accounts));
        }
    }

    private void addWatchers(Block after) throws IOException {
        for (IntStream numbers : List.of(
                IntStream.of(0, 1),
                IntStream.of(77),
                IntStream.range(0, 100),
                IntStream.range(100, 200),
                IntStream.of(5, 250))) {
            watchers.add(new Watcher(ledger, accounts(numbers), after));
            connect(watchers.getLast());
        }
    }

    private static Set<Address> accounts(IntStream numbers) {
        return numbers.mapToObj(WatchedLedger::account).collect(Collectors.toSet());
    }

    private void connect(Watcher watcher) throws IOException {
        try {
            int port = fleet.url(SERVERS.get(random.nextInt(SERVERS.size()))).getPort();
            boolean _ = watcher.reconnect(port, random.nextBoolean());
        } catch (ConnectException _) {
            // That server is dead, so the next read fails, and another is tried.
        }
    }

    private void catchUpAll() {
        watchers.forEach(this::catchUp);
    }

    private void catchUp(Watcher watcher) {
        UpFleet.eventually(
                () -> {
                    while (!watcher.hasReached(tip)) {
                        if (!watcher.read()) {
                            connect(watcher);
                            return false;
                        }
                    }
                    return true;
                },
                reached -> reached);
    }

    private Block ancestor(int depth) {
        List<Block> chain = ledger.chainTo(tip);
        return chain.get(Math.max(0, chain.size() - 1 - depth));
    }

    private Block after(Block parent) {
        return ledger.after(parent, random.nextInt(random.nextInt(10) == 0 ? 300 : 6), 2);
    }

    private void publishBranch(Block from, int length) throws IOException {
        tip = from;
        for (int left = length - 1; left >= 0; left--) {
            post(after(tip), left > 0 ? "?head=false" : "?wait=tip");
        }
    }

    private void post(Block block, String query) throws IOException {
        Http reply = fleet.offer(query, json(block));
        assertThat(reply.status()).as(reply.text()).isEqualTo(202);
        tip = block;
    }

    private void publishFile(Block from, int length) throws Exception {
        List<Block> blocks = new ArrayList<>();
        for (tip = from; blocks.size() < length; blocks.add(tip)) {
            tip = after(tip);
        }
        Launcher.Result result = publish(blocks);
        assertThat(result.status()).as(result.err()).isZero();
    }

    private Launcher.Result publish(List<Block> blocks) throws Exception {
        List<String> lines = new ArrayList<>();
        for (Block block : blocks) {
            lines.add(json(block).strip());
        }
        return fleet.run("publish", "--wait", Files.write(folder.resolve("blocks"), lines));
    }

    private void awaitSealed(long height) throws IOException {
        try (ObjectStore archive = new FolderStore(fleet.directory().resolve("archive"))) {
            UpFleet.eventually(
                    () -> new ArchivedCatalogs(archive, ArchiveRecords.newestChain(archive))
                            .read()
                            .top(),
                    top -> top != null && top.block().height() > height);
        }
    }

    private static String json(Block block) throws IOException {
        var out = new ByteArrayOutputStream();
        BlockJson.write(block, out);
        return out.toString(UTF_8);
    }
}
