package tipfleet.serving.importing;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.message.Holdings;

/**
 * Replicas with unequal disks, most of them too small for their window, under a ledger and faults that are drawn from a seed. When the
 * faults end, all must come to hold the head. {@link ImportNode} has what is checked meanwhile.
 */
class RoomSimulation implements BiConsumer<Path, Long> {
    private static final int EVENTS = 40;
    private static final int LARGEST_BLOCK_UNITS = 4;

    private enum Event {
        GROW,
        BURST_OF_LARGE_BLOCKS,
        FORK,
        RETURN_TO_A_RIVAL,
        STAGE,
        HOLD_THE_TIP,
        ARCHIVE_AWAY,
        FEED_STOPS_UPLOADING,
        PEERS_FALL_SILENT,
        HEAL,
        SPOIL_A_BLOCK,
        LOSE_THE_PARTS,
        STOP_OR_START,
        WIPE,
        QUERY
    }

    private final List<Event> story = new ArrayList<>();
    private ImportFleet fleet;
    private Random random;

    @Override
    public void accept(Path folder, Long seed) {
        story.clear();
        try (ImportFleet opened = new ImportFleet(folder.resolve("seed-" + seed), seed, seed % 3 == 0 ? 20 : 4)) {
            fleet = opened;
            random = fleet.random;
            begin(fleet);
            for (int i = 0; i < EVENTS; i++) {
                disturb(fleet);
                story.add(Event.values()[random.nextInt(Event.values().length)]);
                play(story.getLast(), any(fleet.nodes));
                fleet.post(fleet.head(), random.nextInt(3), 1, PostTerms.HEAD);
                fleet.run(1 + random.nextInt(12));
            }
            heal();
            fleet.assertProgress();
            fleet.grow(ImportFleet.SEGMENT_BLOCKS, 1);
            fleet.assertProgress();
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError(
                    "seed " + seed + " (replay with -Droom.seed=" + seed + ") failed after " + story, e);
        }
    }

    void begin(ImportFleet fleet) throws IOException {
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            fleet.join(LARGEST_BLOCK_UNITS + random.nextInt(random.nextBoolean() ? 12 : 80));
        }
        fleet.grow(2, 1);
    }

    /** Runs before each event. */
    void disturb(ImportFleet fleet) throws IOException {}

    private void play(Event event, ImportNode node) throws IOException {
        switch (event) {
            case GROW -> fleet.post(fleet.head(), 1 + random.nextInt(12), 1, PostTerms.HEAD);
            case BURST_OF_LARGE_BLOCKS ->
                fleet.post(fleet.head(), 1 + random.nextInt(8), LARGEST_BLOCK_UNITS, PostTerms.HEAD);
            case FORK -> fleet.fork(1 + random.nextInt(6), 1 + random.nextInt(4));
            case RETURN_TO_A_RIVAL -> fleet.post(any(fleet.chain.get().unsettled()), 1, 1, PostTerms.HEAD);
            case STAGE -> fleet.post(any(fleet.chain.get().unsettled()), 1 + random.nextInt(20), 1, PostTerms.STAGED);
            case HOLD_THE_TIP -> fleet.tipMoves = !fleet.tipMoves;
            case ARCHIVE_AWAY -> fleet.bucket.setAway(!fleet.bucket.isAway());
            case FEED_STOPS_UPLOADING -> fleet.feedUploads = false;
            case PEERS_FALL_SILENT -> fleet.peersSupply = !fleet.peersSupply;
            case HEAL -> heal();
            case SPOIL_A_BLOCK, LOSE_THE_PARTS, STOP_OR_START, WIPE, QUERY -> strike(event, node);
        }
    }

    private void strike(Event event, ImportNode node) throws IOException {
        if (!node.isRunning()) {
            node.start();
            return;
        }
        switch (event) {
            case SPOIL_A_BLOCK -> {
                List<BlockInfo> here =
                        fleet.served.stream().filter(node::offers).toList();
                if (!here.isEmpty()) {
                    node.spoil(any(here), random.nextBoolean());
                }
            }
            case LOSE_THE_PARTS -> node.loseParts();
            case WIPE -> node.wipe();
            case QUERY -> {
                Holdings held = node.progress.holdings();
                if (held != null && held.holdsTip(fleet.chain.get().tipOrder())) {
                    int _ = fleet.refusals(node);
                }
            }
            default -> node.stop();
        }
    }

    /** Peers may stay silent, since the archive alone must be enough. */
    private void heal() throws IOException {
        fleet.bucket.setAway(false);
        fleet.tipMoves = true;
        fleet.feedUploads = true;
        for (ImportNode node : fleet.nodes) {
            if (!node.isRunning()) {
                node.start();
            }
        }
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
