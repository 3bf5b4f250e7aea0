package tipfleet.lab.modelcheck;

import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * When a block may be chosen, and when a copy may be deleted.
 *
 * <p>Two blocks of one branch, which the ledger may leave and return to; one feed, two replicas and the archive. Sets
 * have a bit for each holder and block. The invariant: a chosen block is in the archive, or on two disks, counting a
 * disk that was lost when the leader could no longer notice in time.
 *
 * @param counted the copies that the leader believes in
 * @param lost the copies that a fault took while they were counted or their block was chosen
 * @param forks odd while the ledger is on another branch
 * @param chosen how many of the blocks are the tip or below it
 */
record CopiesModel(Flaw flaw, int stored, int counted, int lost, int forks, int chosen)
        implements StateExplorer.State<CopiesModel> {
    enum Flaw {
        NONE,
        COUNT_THE_202,
        NEWEST_BLOCK_ONLY,
        FEED_DELETES_SETTLED,
        REPORT_OUTLIVES_FORK
    }

    private static final String[] NAMES = {"the feed", "replica 1", "replica 2", "the archive"};
    private static final int FEED = 0;
    private static final int ARCHIVE = 3;
    private static final int BLOCKS = 2;
    private static final int MAX_FORKS = 2;

    CopiesModel(Flaw flaw) {
        this(flaw, 0, 0, 0, 0, 0);
    }

    @Override
    public void steps(BiConsumer<String, CopiesModel> next) {
        boolean onBranch = forks % 2 == 0;
        for (int holder = 0; holder <= ARCHIVE; holder++) {
            String name = NAMES[holder];
            for (int block = 0; block < BLOCKS; block++) {
                int copy = copy(holder, block);
                if (holder == FEED || (stored & everywhere(block)) != 0) {
                    next.accept(name + " stores block " + block, with(stored | copy, counted, lost));
                }
                if ((stored & copy) == 0) {
                    continue;
                }
                if (onBranch) {
                    next.accept(name + " reports block " + block, with(stored, counted | copy, lost));
                }
                boolean archived = (counted & copy(ARCHIVE, block)) != 0;
                boolean dead = !onBranch && block >= chosen;
                boolean settled = flaw == Flaw.FEED_DELETES_SETTLED && holder == FEED && block < chosen - 1;
                if (holder != ARCHIVE && ((archived && block < chosen) || dead || settled)) {
                    next.accept(name + " deletes block " + block, with(stored & ~copy, counted, lost));
                }
            }
            if (holder != ARCHIVE) {
                int own = copy(holder, 0) | copy(holder, 1);
                next.accept(
                        name + " loses its disk",
                        with(stored & ~own, counted, lost | (stored & own & (counted | chosenCopies()))));
                int forgotten = flaw == Flaw.COUNT_THE_202 && holder == FEED ? 0 : own;
                next.accept(
                        "the leader finds " + name + " gone",
                        with(stored, counted & ~forgotten, lost & ~(own & ~chosenCopies())));
            }
        }
        if (forks < MAX_FORKS) {
            int kept = flaw == Flaw.REPORT_OUTLIVES_FORK ? counted : counted & (copy(ARCHIVE, 0) | copy(ARCHIVE, 1));
            next.accept(
                    onBranch ? "the ledger forks away" : "the ledger returns",
                    new CopiesModel(flaw, stored, kept, lost & chosenCopies(), forks + 1, chosen));
        }
        for (int tip = chosen; onBranch && tip < BLOCKS; tip++) {
            if (mayChoose(tip)) {
                next.accept(
                        "block " + tip + " is chosen", new CopiesModel(flaw, stored, counted, lost, forks, tip + 1));
            }
        }
    }

    private boolean mayChoose(int tip) {
        boolean held = false;
        for (int replica = FEED + 1; replica < ARCHIVE; replica++) {
            int needed = copy(replica, tip) | copy(replica, chosen);
            held |= (counted & needed) == needed;
        }
        for (int block = flaw == Flaw.NEWEST_BLOCK_ONLY ? tip : chosen; block <= tip; block++) {
            held &= Integer.bitCount(counted & everywhere(block)) >= 2;
        }
        return held;
    }

    @Override
    public Optional<String> violation() {
        for (int block = 0; block < chosen; block++) {
            if ((stored & copy(ARCHIVE, block)) == 0 && Integer.bitCount((stored | lost) & everywhere(block)) < 2) {
                return Optional.of("block " + block + " of the tip's chain is not archived, and has under two copies");
            }
        }
        return Optional.empty();
    }

    @Override
    public long fingerprint() {
        return StateExplorer.mix(stored, counted, lost, forks, chosen);
    }

    private CopiesModel with(int stored, int counted, int lost) {
        return new CopiesModel(flaw, stored, counted, lost, forks, chosen);
    }

    private int chosenCopies() {
        return (1 << (chosen * NAMES.length)) - 1;
    }

    private static int copy(int holder, int block) {
        return 1 << (block * NAMES.length + holder);
    }

    private static int everywhere(int block) {
        return ((1 << NAMES.length) - 1) << (block * NAMES.length);
    }
}
