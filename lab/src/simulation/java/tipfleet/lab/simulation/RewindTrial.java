package tipfleet.lab.simulation;

import static tipfleet.lab.simulation.Violation.require;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.LogCut;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.chain.RewindRequest;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.FromFeed;

/**
 * Two deep forks on the product's own log. Faults of every kind begin as each is posted, coordinator disks go back, and every request comes
 * again late.
 */
final class RewindTrial implements Trial {
    @Override
    public Optional<String> apply(long seed) {
        return Violation.of(() ->
                new Run(new Scheduler(seed, false)).play(seed % 3 == 0 ? FeatureLevel.ONE : FeatureLevel.SUPPORTED));
    }

    private static final class Run {
        private final Scheduler scheduler;
        private final World world;
        private final RealRaft raft;
        private final Faults faults;
        private final List<List<byte[]>> backups = new ArrayList<>();

        Run(Scheduler scheduler) {
            this.scheduler = scheduler;
            world = new World(Scenario.drawSetup(scheduler).onRealRaft(), scheduler);
            raft = (RealRaft) world.raft;
            faults = new Faults(world);
            world.archive.dependable = scheduler.chance(0.6);
        }

        void play(int level) {
            raft.awaitLeader();
            while (raft.chain().level() < level) {
                raft.realNodes()
                        .forEach(node -> node.run(() -> node.submit(new Command.RaiseLevel(raft.state.term(), level))));
                scheduler.runFor(SECOND);
            }
            for (int block = 0; block < 32; block++) {
                world.ledger.fork(block % 5 == 4 ? 1 : 0, 1);
                scheduler.runFor(scheduler.millis(0, 300));
            }
            world.awaitCalm(45 * SECOND);
            BlockInfo left = world.ledger.head();
            rewind(below(left));
            rewind(scheduler.chance(0.5) ? left : below(world.ledger.head()));
            sendLateRequest();
        }

        private BlockInfo below(BlockInfo block) {
            return Stream.iterate(block, world.ledger::parent)
                    .skip(scheduler.random.nextInt(1, 24))
                    .findFirst()
                    .orElseThrow();
        }

        private void rewind(BlockInfo parent) {
            backups.add(raft.disks.stream().map(disk -> disk.content).toList());
            world.ledger.extend();
            world.ledger.extend();
            scheduler.runUntil(world.ledger::isRegistered, 10 * SECOND);
            BlockInfo end = world.ledger
                    .branch(parent, scheduler.random.nextInt(24, 30))
                    .getLast();
            world.ledger.standOn(end);
            askUntilLeft(end);
            for (int fault = 0; fault < 8; fault++) {
                scheduler.after(
                        scheduler.millis(0, 8_000), () -> scheduler.after(scheduler.millis(0, 2_000), faults.any()));
            }
            for (int restart = 0; restart < 2; restart++) {
                scheduler.after(scheduler.millis(0, 9_000), this::restartCoordinators);
            }
            scheduler.runFor(11 * SECOND);
            raft.awaitLeader();
            require(
                    scheduler.runUntil(() -> raft.chain().tip().block().equals(end), 60 * SECOND),
                    "P4 progress",
                    "the rewind to %s has not finished",
                    end);
            goOn();
        }

        /** The tip is held, so only the head shows that the request is late. */
        private void sendLateRequest() {
            BlockInfo end = world.ledger.branch(below(world.ledger.head()), 30).getLast();
            FromFeed late = request(end);
            world.replicas.forEach(replica -> replica.importer.stall());
            world.ledger.extend();
            scheduler.runUntil(world.ledger::isRegistered, 10 * SECOND);
            world.ledger.send(late);
            scheduler.runFor(SECOND);
            require(raft.chain().rewind() == null, "P2 late posts", "a late request has started a rewind");
        }

        private void goOn() {
            world.awaitCalm(60 * SECOND);
            world.ledger.extend();
            world.awaitCalm(45 * SECOND);
            world.check();
            world.promises.everyServedBlockIsListed();
            require(
                    LogHash.EMPTY.plus(raft.settledLog).equals(raft.chain().logHash()),
                    "P1 log hash",
                    "it is not that of the log");
        }

        /** The delay stands for the reading back, during which the tip may move. */
        private void askUntilLeft(BlockInfo end) {
            Chain chain = raft.chain();
            if (chain.rewind() == null && chain.known(end.hash()) == null) {
                FromFeed request = request(end);
                scheduler.after(scheduler.millis(0, 600), () -> world.ledger.send(request));
                scheduler.after(scheduler.millis(0, 40_000), () -> world.ledger.send(request));
            }
            if (end.equals(world.ledger.head())) {
                scheduler.after(SECOND, () -> askUntilLeft(end));
            }
        }

        private FromFeed request(BlockInfo end) {
            Chain chain = raft.chain();
            BlockInfo tip = chain.tip().block();
            List<BlockInfo> branch = Stream.iterate(
                            end, block -> !world.ledger.descends(tip, block), world.ledger::parent)
                    .toList()
                    .reversed();
            BlockInfo base = world.ledger.parent(branch.getFirst());
            List<Settled> removed = chain.find(base.hash()) != null
                    ? List.of()
                    : raft.settledLog.reversed().stream()
                            .takeWhile(entry -> !entry.block().equals(base))
                            .toList()
                            .reversed();
            RewindPlan plan = RewindPlan.of(chain, removed, branch);
            Hash digest = new Hash(world.archive.plans.size(), 0, 0, 0);
            world.archive.plans.put(digest, plan);
            world.archive.readBack.addAll(plan.abandoned());
            world.archive.readBack.addAll(branch);
            LogCut cut = LogCut.of(chain, raft.settledLog.subList(0, raft.settledLog.size() - removed.size()), removed);
            return new FromFeed.Register(
                    end,
                    PostTerms.returning(chain.head().hash(), chain.headVersion()),
                    new RewindRequest(
                            base,
                            false,
                            new RewindRequest.Secured(
                                    tip.hash(), digest, plan.abandoned().size(), cut)));
        }

        private void restartCoordinators() {
            backups.add(raft.disks.stream().map(disk -> disk.content).toList());
            for (int i = 0; i < raft.nodes.size(); i++) {
                if (scheduler.chance(0.6)) {
                    scheduler.after(scheduler.millis(0, 900), faults.kill(raft.nodes.get(i)));
                    if (world.archive.dependable) {
                        raft.disks.get(i).content = scheduler.pick(backups).get(i);
                    }
                }
            }
        }
    }
}
