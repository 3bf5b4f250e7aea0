package tipfleet.lab.hosts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tipfleet.lab.record.Fault;
import tipfleet.lab.record.Holding;
import tipfleet.lab.report.Line;
import tipfleet.protocol.ledger.Hash;

/** When each replica came to hold each block, or one that was published after it. */
final class BlockSpread {
    /** For each replica, when it logged that it held the block of each sequence number. */
    private final Map<String, NavigableMap<Integer, Long>> heldMicros = new TreeMap<>();

    private final List<Fault> faults;

    BlockSpread(List<Line.Accepted> blocks, List<Holding> holdings, List<Fault> faults) {
        this.faults = faults;
        Map<Hash, Integer> sequences = new HashMap<>();
        blocks.forEach(block -> sequences.put(block.hash(), block.sequence()));
        for (Holding holding : holdings) {
            Integer sequence = sequences.get(holding.block().hash());
            if (sequence != null) {
                heldMicros
                        .computeIfAbsent(holding.replica(), _ -> new TreeMap<>())
                        .merge(sequence, holding.sinceMicros(), Math::min);
            }
        }
    }

    /**
     * The milliseconds from the first byte of the block's post, for each replica that was up then, and stayed up until it held the block.
     * They are infinite for one that never did.
     */
    Map<String, Double> millis(Line.Accepted block) {
        long postedMicros = block.atMicros() - (block.postMillis() == null ? 0 : Math.round(1000 * block.postMillis()));
        Map<String, Double> millis = new TreeMap<>();
        heldMicros.keySet().forEach(replica -> {
            long held = since(replica, block);
            if (faults.stream()
                    .noneMatch(fault -> fault.nodes().contains(replica)
                            && fault.startMicros() < held
                            && postedMicros < fault.endMicros(replica))) {
                millis.put(replica, millisBetween(postedMicros, held));
            }
        });
        return millis;
    }

    /** The milliseconds from a replica's return until it held a block that was still the newest, or infinity. */
    double millisToCatchUp(String replica, long healedMicros, List<Line.Accepted> blocks) {
        for (int i = 0; i + 1 < blocks.size(); i++) {
            long held = since(replica, blocks.get(i));
            if (healedMicros <= held && held <= blocks.get(i + 1).atMicros()) {
                return millisBetween(healedMicros, held);
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    boolean knows(String node) {
        return heldMicros.containsKey(node);
    }

    private long since(String replica, Line.Accepted block) {
        Map.Entry<Integer, Long> held = heldMicros.get(replica).ceilingEntry(block.sequence());
        return held == null ? Fault.NEVER : held.getValue();
    }

    private static double millisBetween(long fromMicros, long toMicros) {
        return toMicros == Fault.NEVER ? Double.POSITIVE_INFINITY : (toMicros - fromMicros) / 1000.0;
    }
}
