package tipfleet.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tipfleet.store.run.MergedEntries;

/**
 * Keeps the runs few, by rewriting each {@link #WIDTH} neighbours of one tier as one run of the next. It works in small
 * steps, lowest tier first, so a compaction that takes an hour holds up neither merges nor smaller compactions.
 */
final class Compactor implements Closeable {
    /** After n batches an entry has been rewritten log4(n) times, and a read meets 1.5 log4(n) runs on average. */
    static final int WIDTH = 4;

    private final StoreFolder folder;
    private final RunFiles files;
    private final long reserveBytes;
    private final TreeMap<Integer, Compaction> byTier = new TreeMap<>();

    Compactor(StoreFolder folder, RunFiles files, long reserveBytes) {
        this.folder = folder;
        this.files = files;
        this.reserveBytes = reserveBytes;
    }

    private record Compaction(List<BaseRun> inputs, RunFiles.Draft output) {}

    /**
     * Takes one step. Returns the runs as they are after it, oldest first; or null if there is nothing to do, or no room
     * to do it in without eating into the reserve.
     */
    @Nullable
    List<BaseRun> step(List<BaseRun> runs) throws IOException {
        if (!folder.hasRoom(reserveBytes)) {
            close();
            return null;
        }
        startAllThatAreDue(runs);
        Map.Entry<Integer, Compaction> lowest = byTier.pollFirstEntry();
        if (lowest == null) {
            return null;
        }
        Compaction compaction = lowest.getValue();
        try {
            if (compaction.output().write()) {
                byTier.put(lowest.getKey(), compaction);
                return runs;
            }
            List<BaseRun> after = new ArrayList<>(runs);
            after.add(
                    runs.indexOf(compaction.inputs().getFirst()),
                    compaction.output().install());
            after.removeAll(compaction.inputs());
            return List.copyOf(after);
        } finally {
            if (!byTier.containsKey(lowest.getKey())) {
                compaction.output().close();
            }
        }
    }

    /** Gives up the compactions that are under way. */
    @Override
    public void close() throws IOException {
        while (!byTier.isEmpty()) {
            byTier.pollFirstEntry().getValue().output().close();
        }
    }

    /** Each tier's oldest runs go first, so tiers never rise from old runs to new, and no run is left stranded. */
    private void startAllThatAreDue(List<BaseRun> runs) throws IOException {
        for (int first = 0; first + WIDTH <= runs.size(); first++) {
            List<BaseRun> inputs = runs.subList(first, first + WIDTH);
            BaseRun newest = inputs.getLast();
            int tier = newest.tier();
            if (inputs.getFirst().tier() == tier
                    && (first == 0 || runs.get(first - 1).tier() != tier)
                    && !byTier.containsKey(tier)
                    && folder.hasRoom(reserveBytes + sizeBytes(inputs))) {
                RunName name = new RunName(
                        inputs.getFirst().name().from(), newest.name().to());
                MergedEntries entries = new MergedEntries(inputs.reversed().stream()
                        .map(run -> run.content().all())
                        .toList());
                byTier.put(tier, new Compaction(inputs, files.draft(name, tier + 1, newest.progress(), entries)));
            }
        }
    }

    private static long sizeBytes(List<BaseRun> runs) {
        return runs.stream().mapToLong(run -> run.content().sizeBytes()).sum();
    }
}
