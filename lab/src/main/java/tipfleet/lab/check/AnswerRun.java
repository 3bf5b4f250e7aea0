package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A stretch in which one replica kept answering. Answers lead from {@code first} to {@code last}, each of them sent
 * after the one before and received within {@link #LINK} of that one's sending. That is enough to tell afterwards
 * whether any answer lies wholly inside a given period, if the period is longer than a link.
 */
record AnswerRun(Witness first, Witness last) {
    static final long LINK = 500 * Times.MILLISECOND;

    String replica() {
        return first.replica();
    }

    /** True only if some request was both sent and answered inside the period. */
    boolean answersWithin(Period period) {
        boolean crossesStart = first.sent() <= period.start() && last.sent() > period.start();
        return first.within(period) || last.within(period) || (crossesStart && period.length() > LINK);
    }

    /** Joins answers, given in any order, into runs. */
    static final class Builder {
        private final Map<String, TreeMap<Long, AnswerRun>> runsByReplica = new HashMap<>();

        void add(Witness answer) {
            TreeMap<Long, AnswerRun> runs = runsByReplica.computeIfAbsent(answer.replica(), _ -> new TreeMap<>());
            Map.Entry<Long, AnswerRun> entry = runs.floorEntry(answer.sent());
            if (entry == null) {
                runs.put(answer.sent(), new AnswerRun(answer, answer));
                return;
            }
            AnswerRun run = entry.getValue();
            boolean later = answer.sent() > run.last.sent();
            if (later && answer.received() - run.last.sent() > LINK) {
                runs.put(answer.sent(), new AnswerRun(answer, answer));
            } else if (later || answer.received() < run.first.received()) {
                Witness first = answer.received() < run.first.received() ? answer : run.first;
                runs.put(entry.getKey(), new AnswerRun(first, later ? answer : run.last));
            }
        }

        List<AnswerRun> build() {
            List<AnswerRun> all = new ArrayList<>();
            new TreeMap<>(runsByReplica).values().forEach(runs -> all.addAll(runs.values()));
            return all;
        }
    }
}
