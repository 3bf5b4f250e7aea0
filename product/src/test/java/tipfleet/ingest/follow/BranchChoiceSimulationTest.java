package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.follow.FleetTree.Gap;
import tipfleet.ingest.follow.Sighting.Stance;
import tipfleet.ingest.reader.NodeHeaders;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * The real {@link FleetTree}, {@link BranchChoice} and {@link LossReports} of one or two followers, which restart now and
 * then. The ledger grows, pauses, forks and returns to rivals, while nodes stick, fall silent or give no blocks.
 */
class BranchChoiceSimulationTest {
    private static final int SEEDS = Integer.getInteger("seeds", 400);
    private static final long TICK_MILLIS = 250;
    private static final int TICKS_PER_SECOND = 4;
    private static final int WINDOW = 16;

    private enum Health {
        WELL,
        STUCK,
        SILENT,
        /** It gives headers, and no whole block. */
        UNREADABLE
    }

    @Test
    void onlyAHeadThatTheLedgerHasLeftIsAbandonedOrCalledLostAndTheFleetEndsUpRight() {
        Set<String> reached = new TreeSet<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                new World(seed, reached).run();
            } catch (AssertionError | Exception e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
            }
        }
        assertThat(reached).containsExactly("fork", "loss", "loss taken back", "return");
    }

    private static final class World {
        private final SplittableRandom random;
        private final Set<String> reached;
        private final Map<Hash, BlockHeader> mined = new HashMap<>();
        private final Set<BlockHeader> posted = new LinkedHashSet<>();
        private final List<SimulatedFollower> followers = new ArrayList<>();
        private final List<SimulatedNode> nodes = new ArrayList<>();

        private int tick;
        private BlockHeader ledger = new BlockHeader(0, new Hash(0, 0, 0, 0), new Hash(9, 9, 9, 9), 0, 0);
        private BlockHeader rival;
        private boolean paused;
        private BlockHeader head;
        private boolean lost;

        /** Whether the ledger has been off the head at any time since that became the head. */
        private boolean headWasLeft;

        World(int seed, Set<String> reached) {
            this.random = new SplittableRandom(seed);
            this.reached = reached;
            mined.put(ledger.hash(), ledger);
            for (; ledger.height() < 4 * WINDOW; tick += 2 * TICKS_PER_SECOND) {
                mine(ledger);
                posted.add(ledger);
            }
            head = ledger;
            for (int i = random.nextInt(1, 3); i > 0; i--) {
                followers.add(new SimulatedFollower(random.nextInt(1, 4)));
            }
        }

        void run() throws Exception {
            for (int i = 0; i < 180 * TICKS_PER_SECOND; i++) {
                disturb();
                step();
            }
            nodes.forEach(node -> node.health = Health.WELL);
            paused = true;
            step();
            if (ledger.equals(head)) {
                assertThat(lost).as("lost, though every node has the head").isFalse();
            }
            paused = false;
            growFor(90);
            assertThat(lost).as("lost, once all is well").isEqualTo(!ledger.equals(head));
            assertThat(ledger.equals(head) || !isOnLedger(ancestor(head, finalHeight())))
                    .as("the fleet has caught up, unless the fork was too deep")
                    .isTrue();

            fork(2 * WINDOW, 2 * WINDOW + 1);
            growFor(70);
            assertThat(lost).as("lost, after a fork that is too deep").isTrue();
        }

        private void disturb() {
            switch (random.nextInt(200)) {
                case 0, 1 -> paused = !paused;
                case 2, 3, 4, 5 -> {
                    int depth = random.nextInt(1, 7);
                    fork(depth, random.nextInt(Math.max(1, depth - 2), depth + 2));
                }
                case 6, 7, 8 -> ledger = rival == null ? ledger : rival;
                case 9 -> pick(followers).restart();
                case 10, 11, 12, 13 -> pick(nodes).health = pick(List.of(Health.values()));
                case 14, 15 -> pick(nodes).health = Health.WELL;
                default -> {}
            }
        }

        private void growFor(int seconds) throws Exception {
            for (int i = 0; i < seconds * TICKS_PER_SECOND; i++) {
                step();
            }
        }

        private void step() throws Exception {
            if (++tick % (2 * TICKS_PER_SECOND) == 0 && !paused) {
                mine(ledger);
                rival = null;
            }
            headWasLeft |= !isOnLedger(head);
            for (SimulatedFollower follower : followers) {
                follower.poll();
            }
        }

        private void fork(int depth, int length) {
            rival = ledger;
            ledger = ancestor(ledger, ledger.height() - depth);
            for (int i = 0; i < length; i++) {
                mine(ledger);
            }
        }

        private void mine(BlockHeader parent) {
            Hash hash = new Hash(mined.size(), 0, 0, 0);
            ledger = new BlockHeader(parent.height() + 1, hash, parent.hash(), tick / TICKS_PER_SECOND, 0);
            mined.put(hash, ledger);
        }

        private void post(List<BlockHeader> branch) {
            if (!branch.getFirst().parent().equals(head.hash())) {
                assertThat(headWasLeft)
                        .as("the ledger had left %s, which is abandoned", head)
                        .isTrue();
                reached.add(posted.contains(branch.getLast()) ? "return" : "fork");
            }
            posted.addAll(branch);
            head = branch.getLast();
            posted.removeIf(block -> block.height() < head.height() - WINDOW);
            headWasLeft = !isOnLedger(head);
            lost = false;
        }

        private void report(Hash named, boolean isLost) {
            if (named.equals(head.hash()) && lost != isLost) {
                assertThat(headWasLeft)
                        .as("the ledger had left %s, which is called lost", head)
                        .isTrue();
                reached.add(isLost ? "loss" : "loss taken back");
                lost = isLost;
            }
        }

        private long finalHeight() {
            return posted.stream().mapToLong(BlockHeader::height).min().orElseThrow();
        }

        private boolean isOnLedger(BlockHeader block) {
            return ancestor(ledger, block.height()).equals(block);
        }

        private BlockHeader ancestor(BlockHeader block, long height) {
            return block.height() <= height ? block : ancestor(mined.get(block.parent()), height);
        }

        private <T> T pick(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }

        private long nowNanos() {
            return MILLISECONDS.toNanos(tick * TICK_MILLIS);
        }

        private final class SimulatedNode implements NodeHeaders {
            Health health = Health.WELL;
            BlockHeader at = ledger;
            BranchChoice.Node sightings;

            @Override
            public BlockHeader header(long height) {
                return ancestor(at, height);
            }

            @Override
            public BlockHeader header(Hash hash) {
                return mined.get(hash);
            }
        }

        private final class SimulatedFollower {
            private final List<SimulatedNode> own = new ArrayList<>();
            private BranchChoice choice;
            private LossReports reports;

            SimulatedFollower(int count) {
                while (own.size() < count) {
                    own.add(new SimulatedNode());
                }
                nodes.addAll(own);
                restart();
            }

            void restart() {
                choice = new BranchChoice();
                reports = new LossReports(World.this::report);
                own.forEach(node -> node.sightings = choice.add());
            }

            void poll() throws Exception {
                for (SimulatedNode node : own) {
                    node.at = node.health == Health.STUCK ? node.at : ledger;
                    readFleet();
                    if (node.health != Health.SILENT) {
                        round(node);
                    }
                }
                reports.update(choice.verdict(nowNanos()), nowNanos());
            }

            private void readFleet() {
                choice.fleetAt(head, List.copyOf(posted), nowNanos());
            }

            /** What {@link FollowLoop} does with a node that answers. */
            private void round(SimulatedNode node) throws InterruptedException {
                FleetTree tree = new FleetTree(head, List.copyOf(posted));
                boolean forkedBelow = !tree.covers(node.at.height())
                        && !ancestor(head, node.at.height()).equals(node.at);
                Gap gap = forkedBelow ? new FleetTree.Unrelated(node.at) : tree.gapTo(node.at, node);
                Stance stance = tree.stance(node.at, gap);
                node.sightings.saw(new Sighting(head, node.at, stance, false, nowNanos()));
                List<BlockHeader> branch = switch (gap) {
                    case FleetTree.Missing(List<BlockHeader> blocks) -> blocks;
                    case FleetTree.Returned() when !tree.hasChildOf(node.at) -> List.of(node.at);
                    default -> List.of();
                };
                branch.forEach(block -> node.sightings.has(block.hash()));
                boolean allowed = stance == Stance.HAS_HEAD
                        || choice.verdict(nowNanos()).winners().contains(node.sightings);
                if (allowed && !branch.isEmpty() && node.health != Health.UNREADABLE) {
                    post(branch);
                    readFleet();
                    node.sightings.saw(new Sighting(head, head, Stance.HAS_HEAD, false, nowNanos()));
                }
            }
        }
    }
}
