package tipfleet.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.record.FaultLogWriter;
import tipfleet.lab.synthetic.Destination;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.lab.synthetic.SyntheticName;
import tipfleet.protocol.ledger.BlockHeader;

/** Plays a schedule's episodes one after another, letting the fleet recover between them. */
final class Director {
    private static final Logger LOG = LoggerFactory.getLogger(Director.class);

    /** A little more than the checker allows a rebuild, so that a node that never returns is seen not to. */
    private static final Duration RECOVERY_PATIENCE = Duration.ofSeconds(125);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration CALM = Duration.ofSeconds(2);

    private record Cue(Step step, SplittableRandom random) {}

    private final Testbed testbed;
    private final Supervisor supervisor;
    private final Injector injector;
    private final Publisher ledger;
    private final FaultLogWriter log;

    Director(Testbed testbed, Supervisor supervisor, Injector injector, Publisher ledger, FaultLogWriter log) {
        this.testbed = testbed;
        this.supervisor = supervisor;
        this.injector = injector;
        this.ledger = ledger;
        this.log = log;
    }

    /** Returns the nodes that did not recover from an episode, which ends the run, or none. */
    List<LocalNode> play(FaultSchedule schedule, Duration length, long seed) throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        long deadline = System.nanoTime() + length.toNanos();
        Thread.sleep(CALM);
        for (Episode written : schedule.episodes()) {
            if (System.nanoTime() - deadline > 0 || ledger.finished().isDone()) {
                break;
            }
            List<Episode> episodes = written.isForEachNode()
                    ? testbed.fleet().nodes().stream()
                            .map(node -> written.forNode(node.id()))
                            .toList()
                    : List.of(written);
            for (Episode episode : episodes) {
                List<LocalNode> unready = play(episode, random.split());
                if (!unready.isEmpty()) {
                    return unready;
                }
            }
            awaitCatchUp();
            Thread.sleep(CALM);
        }
        return List.of();
    }

    /** Waits for the tip to reach the ledger's present head. If it never does, the record shows it standing still. */
    private void awaitCatchUp() throws InterruptedException {
        var feed = new FeedDestination(testbed.api(), testbed.fleet().feedUrls());
        long deadline = System.nanoTime() + RECOVERY_PATIENCE.toNanos();
        int wanted = Integer.MAX_VALUE;
        while (System.nanoTime() - deadline < 0) {
            try {
                Destination.Progress progress = feed.progress();
                wanted = Math.min(wanted, sequence(progress.head()));
                if (sequence(progress.tip()) >= wanted) {
                    return;
                }
            } catch (IOException e) {
                LOG.debug("the feed cannot say where the tip is", e);
            }
            Thread.sleep(POLL);
        }
    }

    private static int sequence(Optional<BlockHeader> block) {
        return block.flatMap(header -> SyntheticName.of(header.hash()))
                .map(SyntheticName::sequence)
                .orElse(-1);
    }

    private List<LocalNode> play(Episode episode, SplittableRandom random) throws IOException, InterruptedException {
        LOG.info("episode: {}", episode);
        Targets targets = new Targets(testbed);
        List<Cue> cues = episode.steps().stream()
                .map(step -> new Cue(step, random.split()))
                .toList();
        Tasks.together(cues, cue -> perform(cue, targets));
        List<LocalNode> unready = supervisor.awaitAllReady(RECOVERY_PATIENCE);
        if (episode.steps().stream().anyMatch(Step::pausesLedger)) {
            // Let clients see what the fleet came back with before new blocks cover it.
            Thread.sleep(CALM);
            log.healing(List.of(Step.LEDGER));
            ledger.setPaused(false);
        }
        return unready;
    }

    private void perform(Cue cue, Targets targets) throws IOException, InterruptedException {
        Step step = cue.step();
        Thread.sleep(step.offset());
        if (step.pausesLedger()) {
            ledger.setPaused(true);
            log.began(FaultKind.PAUSE, List.of(Step.LEDGER));
            return;
        }
        if (step.needsBucket()) {
            testbed.bucket().inject(step, log);
            return;
        }
        if (step.hitsArchive()) {
            new ArchiveFaults(testbed, log).inject(step, cue.random());
            return;
        }
        // A clock may jump whatever else befalls its node.
        Targets pool = step.kind() == FaultKind.CLOCK_STEP ? new Targets(testbed) : targets;
        List<LocalNode> nodes = pool.take(step.targets(), cue.random());
        if (nodes.isEmpty()) {
            LOG.info("skipped '{}': no such node is free of faults now", step);
        } else {
            injector.inject(step, nodes, cue.random());
        }
    }
}
