package tipfleet.lab.modelcheck;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The design of journal/rewinds.md. The fleet has settled A1 and serves A2, and the ledger may turn to B. Two publishers each use a feed
 * of their own: one asks for B3, and the other for B4.
 *
 * <pre>
 *   F - A1 - A2 - A3
 *    \
 *     B1 - B2 - B3 - B4
 * </pre>
 *
 * <p>The coordinator is one log, since {@link RecoveryModel} covers its nodes. It may crash at any step, and once go back to an earlier
 * state: on old disks, or with no recovery as in {@link ResumeModel}, though then to one that serves nothing yet. Each feed may lose its disk and what it has read back, and the replica may return with an old one.
 * The coordinator goes back only with one publisher, or there would be too many states.
 */
final class RewindModel implements StateExplorer.State<RewindModel>, Cloneable {
    enum Flaw {
        NONE,
        LATE_REQUEST_COUNTS,
        BRANCH_STORED_ONCE,
        RIVALS_CHECK_COUNTS,
        OLD_BRANCH_NOT_READ_BACK,
        TIP_MOVES_AFTER_THE_READ_BACK,
        STEPS_ARE_SERVED,
        STEPS_ARE_NOT_RECORDED,
        FOLDER_NOT_PROVED
    }

    /** In the order in which the ledger can stand on them. */
    private enum Block {
        F,
        A1,
        A2,
        A3,
        B1,
        B2,
        B3,
        B4;

        boolean isNew() {
            return compareTo(B1) >= 0;
        }

        /** A bit for it and for each ancestor above F. */
        int branch() {
            int bits = 0;
            int bit = 1;
            for (Block block : values()) {
                bits |= block != F && block.isNew() == isNew() && block.compareTo(this) <= 0 ? bit : 0;
                bit <<= 1;
            }
            return bits;
        }
    }

    /** @param frozen the rewind has committed, and waits for the next generation to carry it out */
    private record Log(int generation, int epoch, Block tip, boolean started, Block head, boolean frozen, Block end) {
        boolean lacks(Log recorded) {
            return generation < recorded.generation
                    || (generation == recorded.generation
                            && (epoch < recorded.epoch || (epoch == recorded.epoch && tip != recorded.tip)));
        }

        long bits() {
            return StateExplorer.mix(
                    generation, epoch, number(tip), number(head), number(end), (started ? 1 : 0) + (frozen ? 2 : 0));
        }

        boolean isCrossing() {
            return head.isNew() && tip.compareTo(end) < 0;
        }
    }

    private static final int GENERATIONS = 3;
    private static final List<Block> ENDS = List.of(Block.B3, Block.B4);

    private final Flaw flaw;
    private final int publishers;
    private Log log = new Log(1, 1, Block.A2, true, Block.A2, false, null);
    private Log record = log;
    private Log backup;
    private boolean wentBack;

    /** The head that each publisher's request names. It stays in the network for ever. */
    private Block[] request = new Block[2];

    private boolean[] requestIsLate = new boolean[2];
    private Block[] readBack = new Block[2];
    private int[] feed = new int[2];
    private int archive;
    private int replica = Block.A2.branch();
    private boolean replicaSettledA1 = true;
    private int served = Block.A2.branch();
    private Block answered = Block.A2;
    private String broken;

    RewindModel(Flaw flaw, int publishers) {
        this.publishers = publishers;
        this.flaw = flaw;
    }

    @Override
    public void steps(BiConsumer<String, RewindModel> next) {
        growth(next);
        for (int publisher = 0; publisher < publishers; publisher++) {
            publisherSteps(publisher, next);
        }
        leaderSteps(next);
        faults(next);
        step(next, log.started() && replicaSettledA1 == log.head().isNew(), "the replica rewinds its folder", s -> {
            s.replicaSettledA1 = !replicaSettledA1;
            s.replica &= log.head().branch();
        });
        step(next, true, "the replica imports", s -> s.replica |= log.head().branch() & (feed[0] | feed[1] | archive));
        step(next, true, "the served blocks are uploaded", s -> s.archive |= served & replica);
        boolean named = log.started() && (!log.isCrossing() || flaw == Flaw.STEPS_ARE_SERVED);
        step(next, named && holds(log.tip()), "a client gets " + log.tip(), RewindModel::answer);
    }

    private void growth(BiConsumer<String, RewindModel> next) {
        Block child = log.head() == Block.A2 && !answered.isNew() ? Block.A3 : Block.B4;
        step(next, !log.frozen() && (child == Block.A3 || log.head() == Block.B3), "a publisher posts " + child, s -> {
            s.log = new Log(log.generation(), log.epoch(), log.tip(), log.started(), child, false, log.end());
            for (int i = 0; i < ENDS.size(); i++) {
                s.requestIsLate[i] |= request[i] == Block.A2 && child == Block.A3;
            }
            s.feed[0] |= child.branch() & ~log.head().branch();
        });
    }

    private void publisherSteps(int i, BiConsumer<String, RewindModel> next) {
        Block end = ENDS.get(i);
        step(next, requestsMatter() && request[i] == null, "a publisher sends the branch, and asks for " + end, s -> {
            s.request[i] = log.head();
            s.feed[i] |= end.branch();
        });
        step(next, true, "feed " + i + " uploads the new branch", s -> s.archive |= feed[i] & end.branch());
        step(
                next,
                requestsMatter() && (log.tip().branch() & ~archive) == 0,
                "feed " + i + " reads the old branch back",
                s -> s.readBack[i] = log.tip());
        step(next, true, "feed " + i + " loses its disk", s -> s.feed[i] = 0);
        step(next, publishers > 1, "feed " + i + " restarts", s -> s.readBack[i] = null);

        boolean current = request[i] == log.head() || (request[i] != null && flaw == Flaw.LATE_REQUEST_COUNTS);
        Block checked = flaw == Flaw.RIVALS_CHECK_COUNTS ? ENDS.getFirst() : end;
        boolean storedTwice = (checked.branch() & ~(flaw == Flaw.BRANCH_STORED_ONCE ? feed[i] : archive)) == 0;
        boolean secured = switch (flaw) {
            case OLD_BRANCH_NOT_READ_BACK -> true;
            case TIP_MOVES_AFTER_THE_READ_BACK -> readBack[i] != null;
            default -> readBack[i] == log.tip();
        };
        step(
                next,
                !log.head().isNew() && !log.frozen() && current && storedTwice && secured,
                "the rewind to " + end + " commits",
                s -> {
                    s.log = new Log(log.generation(), log.epoch(), log.tip(), log.started(), log.head(), true, end);
                    s.broken = requestIsLate[i] && !wentBack ? "a late request has started a rewind" : null;
                });
    }

    private void leaderSteps(BiConsumer<String, RewindModel> next) {
        boolean mayChoose =
                !log.frozen() && (log.started() || (flaw == Flaw.STEPS_ARE_NOT_RECORDED && log.isCrossing()));
        for (Block block : Block.values()) {
            boolean succeeds = block.compareTo(log.tip()) > 0
                    && (block.branch() & ~log.head().branch()) == 0;
            step(
                    next,
                    mayChoose && succeeds && holds(block),
                    "the leader chooses " + block,
                    s -> s.log =
                            new Log(log.generation(), log.epoch() + 1, block, false, log.head(), false, log.end()));
        }
        step(next, !log.lacks(record), "the leader writes a record", s -> s.record = log);
        step(
                next,
                log.equals(record),
                "the leader starts its choice",
                s -> s.log =
                        new Log(log.generation(), log.epoch(), log.tip(), true, log.head(), log.frozen(), log.end()));
    }

    private void faults(BiConsumer<String, RewindModel> next) {
        boolean mayFound = Math.max(log.generation(), record.generation()) < GENERATIONS;
        step(next, mayFound, "a generation is founded", s -> s.found(log));
        step(next, publishers == 1 && backup == null && !wentBack, "the coordinator is copied", s -> s.backup = log);
        step(next, mayFound && backup != null, "it returns on old disks", s -> {
            s.wentBack = true;
            s.found(backup);
            s.backup = null;
        });
        step(next, backup != null && !backup.started(), "it resumes from that copy of its memory", s -> {
            s.wentBack = true;
            s.log = backup;
            s.backup = null;
        });

        step(
                next,
                (log.tip().branch() & ~archive) == 0 && (served & ~archive) == 0,
                "the replica returns with an old disk",
                s -> {
                    s.replica = Block.A2.branch();
                    s.replicaSettledA1 = true;
                });
    }

    private void found(Log disk) {
        Log seed = disk.lacks(record) ? record : disk;
        int generation = Math.max(log.generation(), record.generation()) + 1;
        log = seed.frozen()
                ? new Log(generation, seed.epoch() + 1, Block.F, false, seed.end(), false, seed.end())
                : new Log(generation, seed.epoch(), seed.tip(), false, seed.head(), false, seed.end());
    }

    private boolean holds(Block block) {
        return (block.branch() & ~replica) == 0
                && (replicaSettledA1 != log.head().isNew() || flaw == Flaw.FOLDER_NOT_PROVED);
    }

    private void answer() {
        if (log.isCrossing() || log.tip().compareTo(answered) < 0) {
            broken = "P2: " + log.tip() + " is served after " + answered;
        } else if (replicaSettledA1 == log.tip().isNew()) {
            broken = "P1: " + log.tip() + " is served over the other branch's history";
        }
        answered = log.tip();
        served |= answered.branch();
    }

    private void step(
            BiConsumer<String, RewindModel> next, boolean possible, String what, Consumer<RewindModel> change) {
        if (possible) {
            try {
                RewindModel after = (RewindModel) clone();
                after.request = request.clone();
                after.requestIsLate = requestIsLate.clone();
                after.readBack = readBack.clone();
                after.feed = feed.clone();
                change.accept(after);
                next.accept(what, after);
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }
    }

    @Override
    public Optional<String> violation() {
        int copies = feed[0] | feed[1] | archive | replica;
        if ((served & ~copies) != 0) {
            return Optional.of("P5: a served block has no copy");
        } else if (log.isCrossing() && (log.end().branch() & ~copies) != 0) {
            return Optional.of("the fleet refuses, and cannot finish without its publisher");
        }
        return Optional.ofNullable(broken);
    }

    @Override
    public long fingerprint() {
        return StateExplorer.mix(
                log.bits(),
                record.bits(),
                backup == null ? 0 : backup.bits(),
                bitsOf(0),
                bitsOf(1),
                number(answered),
                archive,
                replica,
                served,
                (wentBack ? 1 : 0) + (replicaSettledA1 ? 4 : 0) + (broken == null ? 0 : 8));
    }

    /** After the cut, they do only if the coordinator can go back. */
    private boolean requestsMatter() {
        return publishers == 1 || !log.head().isNew();
    }

    private long bitsOf(int i) {
        return !requestsMatter()
                ? feed[i]
                : StateExplorer.mix(number(request[i]), requestIsLate[i] ? 1 : 0, number(readBack[i]), feed[i]);
    }

    private static int number(Block block) {
        return block == null ? -1 : block.branch();
    }
}
