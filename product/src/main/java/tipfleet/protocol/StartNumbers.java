package tipfleet.protocol;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The highest start number that one coordinator process knows for each node's name. Its own entry is its own number.
 *
 * <p>Each start of a node takes a higher number than the last, which tells two processes with one name apart. Say B is
 * paused, and B' replaces it with the help of A and C. A and B' move the tip, and B resumes. B and the lagging C now
 * name the old tip, and are a majority. But C knows a higher number for B than B gives, so the two do not
 * {@link #agree}, and prove nothing.
 */
public record StartNumbers(SortedMap<String, Long> highest) {
    public static final StartNumbers NONE = new StartNumbers(new TreeMap<>());

    public StartNumbers {
        highest = Collections.unmodifiableSortedMap(new TreeMap<>(highest));
    }

    /** Whether answers, by the name of the node that gave each, may be counted together: none is from a replaced process. */
    public static boolean agree(Map<String, StartNumbers> answers) {
        for (Map.Entry<String, StartNumbers> answer : answers.entrySet()) {
            long own = answer.getValue().of(answer.getKey());
            for (StartNumbers other : answers.values()) {
                if (other.of(answer.getKey()) > own) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns 0 for a name that has not been heard of. */
    public long of(String node) {
        return highest.getOrDefault(node, 0L);
    }

    /** Returns this very table if the number is no news. */
    public StartNumbers with(String node, long number) {
        if (number <= of(node)) {
            return this;
        }
        SortedMap<String, Long> raised = new TreeMap<>(highest);
        raised.put(node, number);
        return new StartNumbers(raised);
    }
}
