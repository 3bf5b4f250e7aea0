package tipfleet.lab.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.model.ModelBlock.Place;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Payments;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.lab.synthetic.SyntheticName;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/**
 * Every block of a synthetic ledger so far, on every branch, generated on demand. Any thread may use it, and reading
 * takes no lock.
 *
 * <p>Each account heads a list of the entries ({@link Touches}) that name it, newest block first. A query at some
 * block walks that list and skips the blocks that are not on its chain, so nothing is ever undone.
 */
public final class LedgerModel {
    private static final int BYTES_PER_ACCOUNT = 16;
    private static final int BYTES_PER_PAYMENT = 75;
    private static final int BYTES_PER_BLOCK = 1000;
    private static final int NO_ENTRY = 0;

    /** An account's state, with its balance in the generator's units. */
    record State(long balanceUnits, int nonce) {
        static final State UNTOUCHED = new State(0, 0);
    }

    private final LedgerSettings settings;
    private final Derived derived;
    private final SyntheticLedger generator;

    /** An entry's number is its block's sequence plus one, times this, plus its number within the block. */
    private final int entriesPerBlock;

    private final AtomicIntegerArray newestEntries;
    private volatile ModelBlock[] blocks = new ModelBlock[64];
    private volatile int size;

    public LedgerModel(LedgerSettings settings) {
        this.settings = settings;
        derived = new Derived(settings.seed());
        generator = new SyntheticLedger(settings);
        entriesPerBlock = 2 * settings.maxPayments() + 8;
        newestEntries = new AtomicIntegerArray(settings.accounts());
    }

    /** About how much heap a model of that many blocks takes. */
    public static long heapBytes(LedgerSettings settings, long blocks) {
        long perBlock = BYTES_PER_BLOCK + (long) BYTES_PER_PAYMENT * settings.meanPayments();
        return (long) BYTES_PER_ACCOUNT * settings.accounts() + blocks * perBlock;
    }

    public LedgerSettings settings() {
        return settings;
    }

    /** Generates the ledger up to that block first, if need be. */
    public ModelBlock block(int sequence) {
        while (size <= sequence) {
            extendUnlessItHas(sequence);
        }
        return blocks[sequence];
    }

    /** The block with that hash, unless the hash is not of this ledger. */
    public @Nullable ModelBlock block(Hash hash) {
        int sequence = sequenceOf(hash);
        return sequence < 0 ? null : block(sequence);
    }

    @Nullable
    ModelBlock blockOn(ModelBlock chain, Hash hash) {
        int sequence = sequenceOf(hash);
        return sequence >= 0 && sequence <= chain.sequence() && chain.includes(blocks[sequence])
                ? blocks[sequence]
                : null;
    }

    @Nullable
    Place transactionOn(ModelBlock chain, Hash hash) {
        long id = derived.paymentId(hash).orElse(Long.MAX_VALUE);
        int sequence = Payments.sequenceOf(id);
        int row = Payments.rowOf(id);
        if (sequence > chain.sequence()) {
            return null;
        }
        ModelBlock origin = blocks[sequence];
        boolean exists =
                row >= 0 && row < origin.payments().size() && origin.payments().id(row) == id;
        return exists ? origin.placeOn(chain, row) : null;
    }

    State stateOn(ModelBlock chain, Address address) {
        for (int entry = newestEntry(address); entry != NO_ENTRY; entry = previous(entry)) {
            ModelBlock block = blockOf(entry);
            int row = chain.includes(block) ? block.touches().stateRow(entry % entriesPerBlock) : -1;
            if (row >= 0) {
                return new State(
                        block.accounts().balanceUnits(row), block.accounts().nonce(row));
            }
        }
        return State.UNTOUCHED;
    }

    /** Up to {@code count} of the account's transactions, newest first, that lie before a place on the chain. */
    List<Place> historyBefore(Place end, Address address, int count) {
        var places = new ArrayList<Place>();
        for (int entry = newestEntry(address); entry != NO_ENTRY && places.size() < count; entry = previous(entry)) {
            ModelBlock block = blockOf(entry);
            if (!end.block().includes(block)) {
                continue;
            }
            int local = entry % entriesPerBlock;
            for (int i = block.touches().paymentCount(local) - 1; i >= 0 && places.size() < count; i--) {
                int row = block.touches().paymentRow(local, i);
                if (block.sequence() < end.block().sequence() || row < end.row()) {
                    places.add(new Place(block, row));
                }
            }
        }
        return places;
    }

    private int sequenceOf(Hash hash) {
        return SyntheticName.of(hash)
                .filter(name -> name.settings().equals(settings))
                .map(SyntheticName::sequence)
                .orElse(-1);
    }

    private int newestEntry(Address address) {
        int account = derived.account(address).orElse(Integer.MAX_VALUE);
        return account < settings.accounts() ? newestEntries.get(account) : NO_ENTRY;
    }

    private ModelBlock blockOf(int entry) {
        return blocks[entry / entriesPerBlock - 1];
    }

    private int previous(int entry) {
        return blockOf(entry).touches().previous(entry % entriesPerBlock);
    }

    private synchronized void extendUnlessItHas(int wanted) {
        int sequence = size;
        if (sequence > wanted) {
            return;
        }
        SyntheticBlock content = generator.next();
        var touched = IntStream.builder();
        var touches = new Touches(content.payments(), content.accounts(), account -> {
            touched.add(account);
            return newestEntries.getPlain(account);
        });
        var block = new ModelBlock(content, sequence == 0 ? null : blocks[content.parentSequence()], touches);
        noteCopies(block);
        if (sequence == blocks.length) {
            blocks = Arrays.copyOf(blocks, 2 * sequence);
        }
        blocks[sequence] = block;
        // Readers can follow an entry as soon as it is set, so the block goes in first.
        int entry = Math.multiplyExact(sequence + 2, entriesPerBlock) - entriesPerBlock;
        for (int account : touched.build().toArray()) {
            newestEntries.setRelease(account, entry++);
        }
        size = sequence + 1;
    }

    private void noteCopies(ModelBlock block) {
        for (int row = 0; row < block.payments().size(); row++) {
            long id = block.payments().id(row);
            if (Payments.sequenceOf(id) != block.sequence()) {
                blocks[Payments.sequenceOf(id)].noteCopy(Payments.rowOf(id), block, row);
            }
        }
    }
}
