package tipfleet.coordinator.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import tipfleet.coordinator.raft.Lineage.Point;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.GenerationStart;

/**
 * Everything that any member has applied, and the first broken rule. MicroRaft would swallow a thrown one.
 *
 * <p>Commands are numbers, and a state is the last command applied. They form a tree, since a founding on old disks may
 * give up commits that were never recorded. A command is <em>owed</em> if every later leader must have it.
 */
final class CommitHistory {
    final Set<Long> termsLed = new HashSet<>();
    /** False once disks may go back. Then a command is owed only if it was recorded before a later one committed. */
    boolean owesEveryCommit = true;

    /** True once two generations may run side by side. Each then confirms reads of its own state. */
    boolean hasRivals;

    /** True while only a minority of disks may go back. What every member has synced then counts as recorded. */
    boolean owesWhatAllHaveSynced;

    /** False if no replica holds the new blocks, so that no tip starts on what every member has synced. */
    boolean startsUnrecordedTips = true;

    /** For a test that judges a loss itself. */
    boolean owesNothing;

    /** True once a member has voted from an old state. Its generation may then replace commits, and confirm older reads. */
    boolean forgetsCommits;

    int level = FeatureLevel.ONE;

    long lastCommitted;
    long roundsConfirmed;
    String violation;

    private final Map<Long, Long> parents = new HashMap<>();
    private final Map<Long, Integer> depths = new HashMap<>(Map.of(0L, 0));
    private final Map<Long, Lineage> lineages =
            new HashMap<>(Map.of(0L, new Lineage(List.of(Point.NONE), false, Point.NONE)));
    private final Map<List<Long>, Long> nextInGeneration = new HashMap<>();
    private final NavigableMap<Long, Long> stateAtElection = new TreeMap<>();
    private final NavigableMap<Long, Long> owedByTerm = new TreeMap<>();
    private final NavigableMap<Integer, Integer> deepestByGeneration = new TreeMap<>();
    private long lastCommand;

    long newCommand() {
        return ++lastCommand;
    }

    /**
     * A state's depth stands for its epoch.
     *
     * @param before that of the state which it will follow
     * @param served the tip whose start it stands for, if any
     */
    long newCommand(Lineage before, Point reached, Point served) {
        List<Point> ends = new ArrayList<>(before.ends());
        boolean enters = !ends.removeIf(end -> end.generation() == reached.generation());
        ends.add(reached);
        Chain chain = Chain.EMPTY.apply(new ChainEvent.LevelRaised(level));
        for (int count = 1; enters && count < ends.size(); count++) {
            chain = chain.inGeneration(count);
        }
        // It keeps as many generations as a real chain.
        int kept = enters ? GenerationStart.lastGenerations(chain).size() : ends.size();
        lineages.put(
                newCommand(),
                new Lineage(
                        List.copyOf(ends.subList(ends.size() - kept, ends.size())),
                        enters ? GenerationStart.isOutgrown(chain) : before.outgrown(),
                        served.equals(Point.NONE) ? before.lastServed() : served));
        return lastCommand;
    }

    Lineage lineage(long state) {
        return lineages.get(state);
    }

    int depth(long state) {
        return depths.get(state);
    }

    /** The newest generation that has committed anything, and how many commands it has. */
    Map.Entry<Integer, Integer> frontier() {
        return deepestByGeneration.isEmpty() ? Map.entry(0, 0) : deepestByGeneration.lastEntry();
    }

    /** What a read that this generation confirms must see. Beside a rival, that is only its own commits. */
    Map.Entry<Integer, Integer> frontierFor(int generation) {
        return hasRivals ? Map.entry(generation, deepestByGeneration.getOrDefault(generation, 0)) : frontier();
    }

    void require(boolean holds, String rule) {
        if (!holds && violation == null) {
            violation = rule;
        }
    }

    void follows(long state, long command) {
        require(parents.computeIfAbsent(command, _ -> state) == state, "a command was applied to two states");
        depths.put(command, depth(state) + 1);
    }

    void committed(int generation, long state, long command) {
        long first = nextInGeneration.computeIfAbsent(List.of((long) generation, state), _ -> command);
        require(first == command || forgetsCommits, "a committed command was replaced");
        deepestByGeneration.merge(generation, depth(command), Math::max);
        lastCommitted = Math.max(lastCommitted, command);
    }

    void elected(long term, long state) {
        require(termsLed.add(term), "a term had two leaders");
        stateAtElection.put(term, state);
        owedByTerm.headMap(term, false).values().forEach(owed -> requireKept(term, owed));
    }

    void owe(long term, long command) {
        owedByTerm.put(term, command);
        stateAtElection.tailMap(term, false).keySet().forEach(later -> requireKept(later, command));
    }

    /** As a restore from a backup does. */
    void forgiveAll() {
        owedByTerm.clear();
        stateAtElection.clear();
    }

    boolean contains(long state, long command) {
        return ancestor(state, depth(command)) == command;
    }

    long ancestor(long state, long depth) {
        long ancestor = state;
        while (depth(ancestor) > depth) {
            ancestor = parents.get(ancestor);
        }
        return ancestor;
    }

    private void requireKept(long term, long owed) {
        require(
                owesNothing || contains(stateAtElection.get(term), owed),
                "the leader of term " + Terms.text(term) + " has lost a command that is owed");
    }
}
