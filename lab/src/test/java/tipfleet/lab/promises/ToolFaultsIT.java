package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.Resources;

/**
 * Imports, backups and put-backs that go wrong, each beside a fault of the fleet, while the ledger forks and every answer is checked. {@code
 * -Dtools.seed=N} draws another mix.
 */
class ToolFaultsIT {
    private static final long SEED = Long.getLong("tools.seed", 1);

    /** Each of two imports adds so many blocks. */
    private static final int STRETCH = 40;

    private static final int OWN_FIRST = 2 * STRETCH;
    private static final int TRIES = 5;

    private interface Step {
        void run(Random random) throws Exception;
    }

    private final HandLedger ledger = new HandLedger();
    private final List<Block> past = new ArrayList<>();
    private final Random clients = new Random(SEED);
    private Block tip;

    /** The first block of the last import that ended with 0. */
    private volatile int imported = OWN_FIRST;

    @TempDir
    private Path folder;

    private UpFleet fleet;
    private FaultyBucket archive;
    private FaultyBucket copy;

    @Test
    void noneLosesABlockOrChangesAnAnswer() throws Exception {
        for (tip = ledger.first(0); tip.height() < OWN_FIRST; ) {
            past.add(tip);
            // So many payments name every account, as a first block must.
            tip = ledger.after(tip, past.size() % STRETCH == 0 ? 20 : 3);
        }
        try (Resources open = new Resources()) {
            archive = open.add(new FaultyBucket(folder.resolve("archive")));
            copy = open.add(new FaultyBucket(folder.resolve("copy")));
            fleet = open.add(startFleet());
            fleet.publish(tip);
            tip = fleet.publishBranch(ledger, tip, 20);
            runUntilItEnds(backup());

            Random random = new Random(SEED);
            List<Step> tools = shuffled(random, this::correctedImport, this::killedImport);
            tools.add(1 + random.nextInt(2), this::putBack);
            tools.add(random.nextInt(2), this::killedBackup);
            List<Step> faults = shuffled(
                    random, this::cutReads, killing("replica-1"), killing("coordinator-0"), killing(fleet.feed()));
            for (Step tool : tools) {
                play(random, tool, faults.removeFirst());
            }

            runUntilItEnds(backup());
            fleet.ids().forEach(fleet::kill);
            archive.replaceWith(copy);
            fleet.restoreFromTheArchive();
            for (int height = 0; height <= tip.height(); height++) {
                check("replica-0", height);
            }
        }
    }

    private UpFleet startFleet() throws IOException {
        List<Object> options = new ArrayList<>(List.of("--replicas", 2, "--coordinators", 1, "--ledger", "none"));
        options.addAll(archive.location().options());
        return new UpFleet(folder.resolve("fleet"), options.toArray());
    }

    private void play(Random random, Step... steps) throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> running = new ArrayList<>();
            for (Step step : steps) {
                Random own = new Random(random.nextLong());
                running.add(threads.submit(() -> {
                    step.run(own);
                    return step;
                }));
            }
            while (!running.stream().allMatch(Future::isDone)) {
                advanceAndCheck();
                Thread.sleep(200);
            }
            for (Future<?> step : running) {
                step.get();
            }
        }
        advanceAndCheck();
    }

    /** An import that has begun to publish cannot be corrected, so this one dies before. */
    private void correctedImport(Random random) throws Exception {
        Path file = nextFile();
        Files.writeString(file, Files.readString(file).replaceAll("\"balance\":\"\\d+", "\"balance\":\"1234"));
        archive.killAtWrite(importOf(file), after(random.nextInt(2 * STRETCH)).or(key -> key.contains("decisions/")));
        importTwiceAtOnce();
    }

    private void killedImport(Random random) throws Exception {
        archive.killAtWrite(importOf(nextFile()), after(random.nextInt(4 * STRETCH)));
        importTwiceAtOnce();
    }

    private void importTwiceAtOnce() throws Exception {
        Path file = nextFile();
        if (!Parallel.mapAll(
                        List.of(file, file),
                        each -> Launcher.run(importOf(each)).status())
                .contains(0)) {
            runUntilItEnds(importOf(file));
        }
        imported = (int) past.get(imported - STRETCH).height();
    }

    private void putBack(Random random) throws Exception {
        Thread.sleep(random.nextInt(3_000));
        archive.putBack(copy, fleet);
    }

    private void killedBackup(Random random) throws Exception {
        copy.killAtWrite(backup(), after(random.nextInt(20)));
    }

    private void cutReads(Random random) throws InterruptedException {
        archive.server().cutObjectsAfter(100 + random.nextInt(400));
        Thread.sleep(3_000 + random.nextInt(9_000));
        archive.server().cutObjectsAfter(Integer.MAX_VALUE);
    }

    private Step killing(String node) {
        return random -> {
            Thread.sleep(random.nextInt(8_000));
            fleet.kill(node);
            fleet.restart(node);
        };
    }

    private void advanceAndCheck() {
        int promised = imported;
        if (clients.nextInt(8) == 0) {
            tip = ledger.after(tip.parent(), 3);
            assertThat(fleet.offer("?head=false", tip).status()).isEqualTo(202);
        }
        tip = ledger.after(tip, 3);
        fleet.publishAndAwaitTip(tip);
        for (String replica : fleet.ids("replica")) {
            assertThat(check(replica, clients.nextLong(tip.height() + 1)))
                    .as("the first block, with seed %d", SEED)
                    .isLessThanOrEqualTo(promised);
        }
    }

    /** Asks about that height, and returns the first that the tip has. */
    private long check(String replica, long height) {
        long first = Long.parseLong(fleet.query(replica, "/v1/blocks/earliest").at("/data/height"));
        Block served = null;
        for (Block block : tip.chain().limit(tip.height() + 1 - first).toList().reversed()) {
            served = new Block(block.json(), served);
        }
        Block asked = tip.ancestor((int) (tip.height() - height));
        String payer = asked.transactions().getFirst().path("from").asString();
        Question account = Question.account(payer);
        List<Question> questions = new ArrayList<>(List.of(
                account,
                Question.history(payer, 100),
                Question.block(asked.hash()),
                Question.transaction(
                        asked.transactions().getFirst().path("hash").asString())));
        if (height >= first) {
            questions.add(new Question(
                    account.path() + "?height=" + height,
                    _ -> account.expected().apply(asked)));
        }
        for (Question question : questions) {
            assertThat(question.problemWith(fleet.query(replica, question.path()), served))
                    .as("seed %d", SEED)
                    .isEmpty();
        }
        return first;
    }

    /** As an operator does when a fault of the fleet has stopped a command. */
    private static void runUntilItEnds(ProcessBuilder command) throws Exception {
        Launcher.Result result = Launcher.run(command);
        for (int tries = 1; tries < TRIES && result.status() == 1; tries++) {
            Thread.sleep(3_000);
            result = Launcher.run(command);
        }
        assertThat(result.status()).as("seed %d: %s", SEED, result.err()).isZero();
    }

    private Path nextFile() throws IOException {
        return Files.write(
                folder.resolve("past"),
                past.subList(imported - STRETCH, imported).stream()
                        .map(Block::toString)
                        .toList());
    }

    private ProcessBuilder importOf(Path file) {
        return Launcher.command("import", "--trust-marks", "--dir", fleet.directory(), "--jobs", 1, file);
    }

    private ProcessBuilder backup() {
        return archive.backupTo(copy);
    }

    private static Predicate<String> after(int writes) {
        AtomicInteger left = new AtomicInteger(writes);
        return _ -> left.getAndDecrement() <= 0;
    }

    private static List<Step> shuffled(Random random, Step... steps) {
        List<Step> all = new ArrayList<>(List.of(steps));
        Collections.shuffle(all, random);
        return all;
    }
}
