package tipfleet.protocol.poll;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.StartNumbers;

/**
 * Most of the nodes, whose last replies name one tip, and of which none knows that another has been replaced.
 *
 * <p>Why that is a proof: a node names no tip older than one that it has named, and any two majorities share a node. So
 * once one front has proved T1, no poll sent afterwards finds a majority for T0.
 */
record AgreeingNodes(TipId tip, List<PolledNode> nodes) {
    /** Every smallest majority that agrees. Five nodes have ten at most. */
    static List<AgreeingNodes> among(List<PolledNode> all) {
        List<AgreeingNodes> found = new ArrayList<>();
        for (int subset = 1; subset < 1 << all.size(); subset++) {
            if (Integer.bitCount(subset) == all.size() / 2 + 1) {
                List<PolledNode> nodes = new ArrayList<>();
                for (int rest = subset; rest != 0; rest &= rest - 1) {
                    nodes.add(all.get(Integer.numberOfTrailingZeros(rest)));
                }
                TipId tip = agreedBy(nodes);
                if (tip != null) {
                    found.add(new AgreeingNodes(tip, nodes));
                }
            }
        }
        return found;
    }

    /** The newest poll that all have replied to. A reply to a later poll was also given after this one was sent. */
    long poll() {
        long poll = Long.MAX_VALUE;
        for (PolledNode node : nodes) {
            poll = Math.min(poll, node.answered());
        }
        return poll;
    }

    private static @Nullable TipId agreedBy(List<PolledNode> nodes) {
        TipId tip = null;
        Map<String, StartNumbers> numbers = new TreeMap<>();
        for (PolledNode node : nodes) {
            PollAnswer answer = node.answer();
            if (answer == null || (tip != null && !tip.equals(answer.tip()))) {
                return null;
            }
            tip = answer.tip();
            numbers.put(node.name, answer.numbers());
        }
        return StartNumbers.agree(numbers) ? tip : null;
    }
}
