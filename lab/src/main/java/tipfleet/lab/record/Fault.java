package tipfleet.lab.record;

import java.util.List;
import java.util.Map;

/**
 * One thing done to some nodes.
 *
 * @param startMicros a moment by which it had taken effect
 * @param delayMicros how long packets are held; {@link #NEVER} unless it is a delay whose length was logged
 * @param healedMicros for each node that was healed, a moment at which it had not been yet
 * @param readyMicros when each healed node was seen to take part again, if anyone looked
 */
public record Fault(
        FaultKind kind,
        List<String> nodes,
        long startMicros,
        long delayMicros,
        Map<String, Long> healedMicros,
        Map<String, Long> readyMicros) {
    /** Later than any run, with room to add a duration. */
    public static final long NEVER = Long.MAX_VALUE / 2;

    private static final int NODES_NAMED = 4;

    public long endMicros(String node) {
        return healedMicros.getOrDefault(node, NEVER);
    }

    /** When the last of its nodes was healed. */
    public long endMicros() {
        return nodes.stream().mapToLong(this::endMicros).max().orElse(NEVER);
    }

    public boolean affects(String node, long atMicros) {
        return startMicros <= atMicros && atMicros < endMicros(node) && nodes.contains(node);
    }

    public List<String> fronts() {
        return nodes.stream().filter(node -> NodeRole.of(node).isFront()).toList();
    }

    public List<String> nodes(NodeRole role) {
        return nodes.stream().filter(node -> NodeRole.of(node) == role).toList();
    }

    @Override
    public String toString() {
        return kind + " " + (nodes.size() <= NODES_NAMED ? String.join(" ", nodes) : nodes.size() + " nodes");
    }
}
