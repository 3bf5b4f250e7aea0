package tipfleet.protocol.leader;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;
import tipfleet.protocol.poll.TipId;

/**
 * The tip that this node may announce. Having applied a start is not enough: if a publisher were told of T1 while most
 * nodes still named T0, its next read could get T0. So the node polls like any front, until its last start is proved.
 */
final class ServedTip {
    private final Replay log;
    private final Effects effects;
    private @Nullable TipId proved;
    private boolean polling;

    ServedTip(Replay log, Effects effects) {
        this.log = log;
        this.effects = effects;
    }

    /** Must follow each change to the log. */
    void advance() {
        TipId started = log.state().shown();
        if (!polling && started != null && isAhead(started)) {
            polling = true;
            effects.pollTip();
        }
    }

    /** Returns whether that is news. */
    boolean polled(@Nullable TipId tip) {
        boolean news = tip != null && !tip.equals(proved);
        proved = news ? tip : proved;
        polling = false;
        advance();
        return news;
    }

    /** 0 until a poll has proved a tip of the log's present generation. */
    long epoch() {
        return proved != null
                        && proved.generation() == Terms.generation(log.state().term())
                ? proved.epoch()
                : 0;
    }

    /** The last tip that a poll has proved, or failing that the last that this node has started. */
    @Nullable
    TipId lastKnown() {
        TipId tip = proved == null ? log.state().shown() : proved;
        return tip != null && tip.exists() ? tip : null;
    }

    private boolean isAhead(TipId started) {
        return proved == null
                || started.generation() > proved.generation()
                || (started.generation() == proved.generation() && started.epoch() > proved.epoch());
    }
}
