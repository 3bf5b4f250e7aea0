package tipfleet.lab.synthetic;

import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * Generates a ledger's blocks in the order of publishing. Equal settings give equal blocks on any host. It needs 12
 * bytes of memory an account, and belongs to one thread.
 */
public final class SyntheticLedger {
    public static final long FIRST_HEIGHT = 1;

    static final Hash BEFORE_FIRST = new Hash(0, 0, 0, 0);
    static final long FIRST_TIME_SECONDS = 1_800_000_000;

    private final LedgerSettings settings;
    private final Bank bank;
    private final PaymentMaker maker;
    private final Branches branches;
    private @Nullable SyntheticBlock head;
    private int sequence;
    private int forkBlocksLeft;
    private long elapsedMillis;

    public SyntheticLedger(LedgerSettings settings) {
        this.settings = settings;
        bank = new Bank(settings);
        branches = new Branches(settings.deepForks());
        maker = new PaymentMaker(settings, bank);
    }

    /** What a block holds. */
    public record Content(Payments payments, AccountStates accounts) {}

    public SyntheticBlock next() {
        return next(random -> {
            Payments payments = maker.fill(sequence, random);
            return new Content(payments, bank.changedBy(payments, sequence == 0));
        });
    }

    /** Like {@link #next}, and many times quicker, given the content that an earlier generator made for this block. */
    public SyntheticBlock replay(Content known) {
        return next(_ -> {
            maker.skip(known.payments());
            bank.restore(known.accounts());
            return known;
        });
    }

    private SyntheticBlock next(Function<RandomGenerator, Content> filler) {
        var random = new SplittableRandom(Mix.of(settings.seed(), sequence));
        SyntheticBlock parent = head;
        Duration delay = Duration.ZERO;
        if (parent != null && forkBlocksLeft == 0) {
            long mean = settings.interval().toMillis();
            delay = Duration.ofMillis(mean + random.nextLong(-mean / 4, mean / 4 + 1));
            Optional<Branches.Fork> deep =
                    settings.deepForks() ? branches.deepFork(parent, settings.pastHeight(0)) : Optional.empty();
            if (deep.isPresent()) {
                parent = switchTo(deep.get());
            } else if (random.nextInt(100) < settings.forkPercent()) {
                parent = branches.drawFork(parent, random).map(this::switchTo).orElse(parent);
            }
        }
        boolean fork = forkBlocksLeft > 0;
        forkBlocksLeft = Math.max(0, forkBlocksLeft - 1);
        elapsedMillis += delay.toMillis();

        Content content = filler.apply(random);
        Payments payments = content.payments();
        var name = new SyntheticName(settings, sequence++);
        var header = new BlockHeader(
                parent == null ? settings.pastHeight(0) : parent.header().height() + 1,
                name.hash(),
                parent == null ? origin() : parent.header().hash(),
                FIRST_TIME_SECONDS + elapsedMillis / 1000,
                payments.size());
        int parentSequence = parent == null ? -1 : parent.sequence();
        var block = new SyntheticBlock(
                name, parentSequence, header, delay, fork, forkBlocksLeft > 0, payments, content.accounts());
        branches.add(block);
        head = block;
        return block;
    }

    private Hash origin() {
        return settings.pastBlocks() == 0 ? BEFORE_FIRST : new SyntheticName(settings, -1).hash();
    }

    private SyntheticBlock switchTo(Branches.Fork fork) {
        fork.abandoned().forEach(block -> bank.undo(block.payments()));
        fork.restored().forEach(block -> bank.redo(block.payments()));
        maker.offerAgain(fork.abandoned().stream().map(SyntheticBlock::payments).toList());
        forkBlocksLeft = fork.length();
        return fork.parent();
    }
}
