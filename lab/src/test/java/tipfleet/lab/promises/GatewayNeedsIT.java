package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Minio;
import tools.jackson.databind.node.ObjectNode;

/** One gateway reads old history for replicas whose disks are too small for it, and is never restarted while that history changes. */
@Tag("tools")
class GatewayNeedsIT {
    private static final String GATEWAY = "gateway-0";
    private static final String MET = "tipfleet_gateway_needs_total{need=\"block\",outcome=\"met\"}";
    private static final String TROUBLE = "tipfleet_gateway_archive_trouble";
    private static final String OWN_NEEDS = "tipfleet_query_own_needs_total";

    /** With blocks of 100 KB, so many overflow the smallest disk that a replica takes. */
    private static final int BLOCKS = 260;

    private static final String DATA = "0x" + "5a".repeat(100_000);

    private final HandLedger ledger = new HandLedger();

    @TempDir
    private Path folder;

    private UpFleet fleet;
    private Minio minio;

    @AfterEach
    void stop() {
        fleet.close();
        if (minio != null) {
            minio.close();
        }
    }

    @Test
    void withKeysThatOnlyReadItMeetsEveryNeedAndRefusesWhileTheBucketHangs() throws Exception {
        minio = new Minio(folder.resolve("s3"));
        Path keys = minio.readOnlyKeys();
        start(minio.location("fleet").options());
        restartGateway(command -> command.set(command.indexOf("--archive-credentials") + 1, keys.toString()));
        Block tip = publishAfter(first(), BLOCKS);
        awaitNeedsMetByTheGateway(tip);

        tip = publishAfter(tip, 1);
        double ownNeeds = metric("replica-0", OWN_NEEDS);
        assertRight(tip);
        assertThat(metric("replica-0", OWN_NEEDS)).isEqualTo(ownNeeds);

        tip = publishAfter(tip, 1);
        minio.signal("STOP");
        Block newest = tip;
        List<Http> replies = questions(tip).parallelStream()
                .limit(8)
                .map(question -> answeredRightOrRefused(question, newest))
                .toList();
        assertThat(replies).map(reply -> reply.at("/error/code")).contains("history_unavailable");
        awaitMetric(TROUBLE, 1);

        minio.signal("CONT");
        awaitMetric(TROUBLE, 0);
        awaitNeedsMetByTheGateway(tip);
    }

    @Test
    void fromAReadOnlyFolderItFollowsARewindAndARestoreToTheNewBlocksAtOldHeights() throws Exception {
        start(List.of());
        Path archive = fleet.directory().resolve("archive");
        restartGateway(command -> command.addAll(
                0,
                List.of("unshare", "-rm", "sh", "-c", "mount -o bind,ro \"$0\" \"$0\" && exec \"$@\"", "" + archive)));
        Block first = first();
        Block shared = publishAfter(first, 2);
        awaitNeedsMetByTheGateway(publishAfter(shared, BLOCKS));

        Block rewound = publishAfter(shared, BLOCKS + 1);
        awaitNeedsMetByTheGateway(rewound);

        for (String node : List.of("coordinator-0", "replica-0")) {
            fleet.kill(node);
            fleet.wipe(node);
            fleet.restart(node);
        }
        fleet.awaitTheCallForARestore();
        Launcher.Result restore = fleet.run("restore", "--force");
        assertThat(restore.status()).as(restore.err()).isZero();
        awaitNeedsMetByTheGateway(publishAfter(rewound, 1));
    }

    @Test
    void givenAnotherFleetsArchiveItRaisesAnAlarmAndItsReplicasReadTheirOwn() throws Exception {
        start(List.of());
        Path stray = Files.createDirectory(folder.resolve("stray"));
        Files.writeString(stray.resolve(ArchiveKeys.MARKER), "tipfleet archive 1\nfleet 0123456789abcdef\n");
        restartGateway(command -> command.set(command.indexOf("--archive") + 1, stray.toString()));
        Block tip = publishAfter(first(), BLOCKS);

        UpFleet.eventually(
                () -> {
                    assertRight(tip);
                    return metric("replica-0", OWN_NEEDS);
                },
                needs -> needs > 0);

        assertThat(metric(GATEWAY, TROUBLE)).isOne();
        assertThat(metric(GATEWAY, MET)).isZero();
        assertThat(folder.resolve(GATEWAY + ".restarted.log")).content().contains("belongs to fleet 0123456789abcdef");
    }

    private void start(List<String> archive) throws IOException {
        List<Object> options = new ArrayList<>(
                List.of("--replicas", 1, "--coordinators", 1, "--ledger", "none", "--disk-budget", "20MB"));
        options.addAll(archive);
        fleet = new UpFleet(folder.resolve("fleet"), options.toArray());
    }

    private void restartGateway(Consumer<List<String>> adjust) throws IOException {
        fleet.kill(GATEWAY);
        fleet.restart(GATEWAY, builder -> adjust.accept(builder.command()));
    }

    private Block first() {
        Block first = ledger.first(0);
        fleet.publish(first);
        return first;
    }

    /** Publishes a branch as a whole, which may be a fork, and returns its end once the gateway serves that. */
    private Block publishAfter(Block base, int length) throws Exception {
        List<Block> branch = Stream.iterate(base, parent -> ledger.after(parent, 2))
                .skip(1)
                .limit(length)
                .toList();
        branch.forEach(block -> ((ObjectNode) block.transactions().getFirst()).put("data", DATA));
        Path file = Files.write(
                folder.resolve("blocks"), branch.stream().map(Block::toString).toList());
        Launcher.Result published = fleet.run("publish", "--wait", file);
        assertThat(published.status()).as(published.err()).isZero();
        UpFleet.eventually(
                () -> fleet.query(GATEWAY, "/v1/tip").at("/block/hash"),
                branch.getLast().hash()::equals);
        return branch.getLast();
    }

    private void awaitNeedsMetByTheGateway(Block tip) throws Exception {
        double before = metric(GATEWAY, MET);
        UpFleet.eventually(
                () -> {
                    assertRight(tip);
                    return metric(GATEWAY, MET);
                },
                met -> met > before);
    }

    private void assertRight(Block tip) {
        for (Question question : questions(tip)) {
            assertThat(question.problemWith(fleet.query(GATEWAY, question.path()), tip))
                    .isEmpty();
        }
    }

    private Http answeredRightOrRefused(Question question, Block tip) {
        Http reply = UpFleet.eventually(() -> Http.get(fleet.url(GATEWAY).resolve(question.path())), _ -> true);
        assertThat(reply.status() == 503 ? "" : question.problemWith(reply, tip))
                .isEmpty();
        return reply;
    }

    /** The oldest blocks come first. */
    private List<Question> questions(Block tip) {
        List<Question> questions = new ArrayList<>();
        for (Block block : tip.chain().toList().reversed()) {
            if (block.height() % 10 == 5) {
                questions.add(Question.blockTransactions(block.height(), 10));
                questions.add(Question.transaction(
                        block.transactions().getFirst().path("hash").asString()));
            }
        }
        questions.add(Question.transaction(HandLedger.paymentHash(Integer.MAX_VALUE)));
        questions.add(Question.account(HandLedger.address(0)));
        return questions;
    }

    private void awaitMetric(String name, double value) {
        UpFleet.eventually(() -> metric(GATEWAY, name), now -> now == value);
    }

    /** The sum of the series that begin so. */
    private double metric(String node, String name) {
        return fleet.query(node, "/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
