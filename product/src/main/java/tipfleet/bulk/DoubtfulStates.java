package tipfleet.bulk;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.StartingState;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.SetupException;

/**
 * Refuses inputs in which a block may be a starting state, where that would change a balance. It never decides that one is.
 *
 * <p>Such a block has an assumed state's mark, or has none, as in an export of release 0.7.0, and <i>repeats</i>: it lists most of the
 * recent accounts with the values that they already had. A plain block lists what it changed, so it has no reason to.
 */
final class DoubtfulStates {
    /** A publisher may list a few accounts that a block only touched, such as its producer's. */
    private static final int LEAST_REPEATED = 4;

    /** A block is read back only if it has so many times the mean number of bystanders, or more than any before it. */
    private static final int UNUSUAL = 4;

    /** It looks back until it has so many accounts or blocks. */
    private static final int RECENT = 64;

    private final EarlierAccounts earlier;
    private final JoinedInputs blocks;
    private final boolean trustsMarks;

    /** Newest first. */
    private final Deque<BlockInfo> recent = new ArrayDeque<>();

    private long plainBlocks;
    private long plainBystanders;
    private long mostBystanders;

    DoubtfulStates(BulkImport bulk) {
        earlier = new EarlierAccounts(bulk, (from, end) -> bulk.blocks().between(from, end));
        blocks = bulk.blocks();
        trustsMarks = bulk.trustsMarks();
    }

    /** The accounts that a block lists, though none of its transactions names them. */
    static List<Account> bystanders(Block block) {
        Set<Address> parties = parties(block);
        return block.accounts().stream()
                .filter(account -> !parties.contains(account.address()))
                .toList();
    }

    void requireNoneBelow(long end) throws IOException {
        long listsAll = blocks.height();
        while (blocks.height() < end && blocks.remaining() > 0) {
            BlockInfo block = blocks.next();
            StartingState state = blocks.lastState();
            boolean begins = block.height() == state.height();
            boolean isDoubtful = begins
                    ? state.assumed() && !recent.isEmpty()
                    : !trustsMarks && block.height() > state.lastHeight() && isUnusual() && repeats(block);
            Optional<Address> dropped = isDoubtful ? earlier.droppedAt(block.height(), listsAll) : Optional.empty();
            if (dropped.isPresent()) {
                throw begins ? assumed(dropped.get()) : unmarked(dropped.get());
            } else if (begins || isDoubtful) {
                listsAll = block.height();
                recent.clear();
            }
            recent.addFirst(block);
            if (recent.size() > RECENT) {
                recent.removeLast();
            }
        }
    }

    private boolean isUnusual() throws IOException {
        long count = blocks.lastEntry().bystanders();
        boolean isUnusual =
                count >= LEAST_REPEATED && (count > mostBystanders || count * plainBlocks >= UNUSUAL * plainBystanders);
        mostBystanders = Math.max(mostBystanders, count);
        plainBlocks++;
        plainBystanders += count;
        return isUnusual;
    }

    private boolean repeats(BlockInfo info) throws IOException {
        Map<Address, Account> before = new HashMap<>();
        for (BlockInfo below : recent) {
            if (before.size() < RECENT) {
                earlier.read(below).accounts().forEach(account -> before.putIfAbsent(account.address(), account));
            }
        }
        Block block = earlier.read(info);
        before.values().removeIf(EarlierAccounts::isEmpty);
        parties(block).forEach(before::remove);
        long repeated = block.accounts().stream()
                .filter(account -> account.equals(before.get(account.address())))
                .count();
        return repeated >= LEAST_REPEATED && 2 * repeated > before.size();
    }

    private static Set<Address> parties(Block block) {
        return block.transactions().stream()
                .flatMap(transaction -> transaction.parties().stream())
                .collect(Collectors.toSet());
    }

    private SetupException assumed(Address dropped) throws IOException {
        return new SetupException(
                ("%s was the unmarked first block of an import, and does not list %s, which the older blocks have. If it"
                                + " lists every account, take stateAssumed out. If it lists only those that it changed, let"
                                + " the older input have it too, with no mark")
                        .formatted(blocks.lastPlace(), dropped));
    }

    private SetupException unmarked(Address dropped) throws IOException {
        return new SetupException(
                ("%s has no mark, but lists accounts that it did not change, as a starting state does, and it lacks %s."
                                + " If release 0.7.0 exported it, export it again, or add \"stateBegins\": true. If it is a"
                                + " plain block, give --trust-marks")
                        .formatted(blocks.lastPlace(), dropped));
    }
}
