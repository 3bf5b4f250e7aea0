package tipfleet.lab.modelcheck;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A front's poll, which uses no clock. Epochs commit at any time, and any node may lag, restart or stay silent.
 * The tip is the newest epoch that a majority has ever applied. No answer may come from an epoch that was
 * superseded before its request arrived.
 */
final class PollModel implements StateExplorer.State<PollModel>, Cloneable {
    enum Flaw {
        NONE,
        POLL_SENT_BEFORE_ARRIVAL,
        MINORITY_SUFFICES,
        HIGHEST_WINS,
        LOWEST_WINS,
        RESTARTED_NODE_ANSWERS
    }

    private static final int EPOCHS = 3;

    private final Flaw flaw;
    private final int majority;
    private int committed = 1;
    /** The newest epoch that each node has ever applied. */
    private int[] applied;
    /** A bit for each node that has restarted, so is back at epoch 1, and has not yet caught up. */
    private int restarted;
    /** What each node told the front, or 0. */
    private int[] votes;

    private int tipAtArrival;
    private String wrongAnswer;

    PollModel(Flaw flaw, int nodes) {
        this.flaw = flaw;
        majority = nodes / 2 + 1;
        votes = new int[nodes];
        applied = new int[nodes];
        Arrays.fill(applied, 1);
    }

    @Override
    public void steps(BiConsumer<String, PollModel> next) {
        step(next, committed < EPOCHS, "the next epoch commits", s -> s.committed++);
        step(next, tipAtArrival == 0, "a request arrives", s -> s.tipAtArrival = tip());
        for (int node = 0; node < applied.length; node++) {
            nodeSteps(next, node);
        }
        int[] heard = Arrays.stream(votes).filter(vote -> vote != 0).sorted().toArray();
        for (int number = 1; number <= EPOCHS && tipAtArrival != 0; number++) {
            int epoch = number;
            long alike = Arrays.stream(heard).filter(vote -> vote == epoch).count();
            boolean proved = switch (flaw) {
                case MINORITY_SUFFICES -> alike >= majority - 1;
                case HIGHEST_WINS -> heard.length >= majority && epoch == heard[heard.length - 1];
                case LOWEST_WINS -> heard.length >= majority && epoch == heard[0];
                default -> alike >= majority;
            };
            step(next, proved, "the poll gives epoch " + epoch, s -> s.pass(epoch));
        }
    }

    private void nodeSteps(BiConsumer<String, PollModel> next, int node) {
        String name = "node " + node;
        int bit = 1 << node;
        boolean behind = (restarted & bit) != 0;
        step(next, !behind && applied[node] < committed, name + " applies an epoch", s -> s.applied[node]++);
        step(next, !behind, name + " restarts", s -> s.restarted |= bit);
        step(next, behind, name + " catches up", s -> {
            s.restarted &= ~bit;
            s.applied[node] = committed;
        });
        boolean asked = tipAtArrival != 0 || flaw == Flaw.POLL_SENT_BEFORE_ARRIVAL;
        boolean answers = !behind || flaw == Flaw.RESTARTED_NODE_ANSWERS;
        step(next, asked && answers, name + " answers a poll", s -> s.votes[node] = behind ? 1 : applied[node]);
    }

    private void pass(int epoch) {
        if (epoch < tipAtArrival || epoch > tip()) {
            wrongAnswer = "the client gets epoch %d; the tip was %d at arrival and is now %d"
                    .formatted(epoch, tipAtArrival, tip());
        }
        tipAtArrival = 0;
        Arrays.fill(votes, 0);
    }

    private int tip() {
        return Arrays.stream(applied).sorted().toArray()[applied.length - majority];
    }

    private void step(BiConsumer<String, PollModel> next, boolean possible, String what, Consumer<PollModel> change) {
        if (possible) {
            try {
                PollModel after = (PollModel) clone();
                after.applied = applied.clone();
                after.votes = votes.clone();
                change.accept(after);
                next.accept(what, after);
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }
    }

    @Override
    public Optional<String> violation() {
        return Optional.ofNullable(wrongAnswer);
    }

    @Override
    public long fingerprint() {
        return StateExplorer.mix(
                committed,
                restarted,
                tipAtArrival,
                wrongAnswer == null ? 0 : 1,
                Arrays.hashCode(applied),
                Arrays.hashCode(votes));
    }
}
