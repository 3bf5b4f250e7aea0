package tipfleet.bulk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.StartingState;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.catalog.ArchivedLog;

/**
 * Joins the starting states of an import's inputs with those of the fleet's past. It forgets none and guesses none.
 *
 * <p>An import whose first block has no mark leaves an {@linkplain StartingState#assumed assumed} state. Say that block 50 is one, that it
 * does not list an account, and that an older import gives the account 7 at block 49. If block 50 is a state, it has emptied the account.
 * If it was cut from a longer chain, the account still has 7. So the older import is refused unless it has block 50 too, with or without
 * the mark.
 */
final class PastStates {

    private final BulkImport bulk;
    private final Chain chain;
    private final ArchivedLog log;
    private final EarlierAccounts earlier;
    private final long ownHeight;
    private final long first;

    /** The lowest height that the fleet serves. */
    private final long served;

    private final NavigableMap<Long, StartingState> given = new TreeMap<>();
    private final NavigableMap<Long, StartingState> joined = new TreeMap<>();

    /** The heights of published states whose first block the inputs have too, as a plain one. */
    private final Set<Long> plainInInputs = new HashSet<>();

    PastStates(BulkImport bulk, Chain chain, long ownHeight) throws IOException {
        this.bulk = bulk;
        this.chain = chain;
        this.ownHeight = ownHeight;
        log = new ArchivedLog(bulk.archive, chain);
        earlier = new EarlierAccounts(bulk, this::blocks);
        served = chain.past() == null ? ownHeight : chain.past().firstHeight();
        JoinedInputs blocks = bulk.blocks();
        first = blocks.height();
        blocks.visitBelow(ownHeight, (_, _) -> {});
        blocks.states().forEach(state -> given.put(state.height(), state));
        joined.putAll(given.headMap(served));
        if (chain.past() != null) {
            chain.past().states().forEach(state -> joined.put(state.height(), state));
        }
    }

    /** Throws unless that block of the inputs, with its marks, agrees with the one that an earlier import has published. */
    void compare(BlockInfo input, BlockInfo published, String place) throws IOException {
        long height = published.height();
        StartingState ours = at(given, height);
        StartingState theirs = at(joined, height);
        if (!input.equals(published)) {
            if (ours.lastHeight() >= height
                    || theirs.lastHeight() < height
                    || !canBeStateOf(input, published, theirs)) {
                throw JoinedInputs.otherContent(place, height);
            }
            joined.put(theirs.height(), new StartingState(theirs.height(), theirs.stateFrom()));
        } else if (ours.height() != height && theirs.height() == height) {
            plainInInputs.add(height);
        } else if (ours.height() == height && (theirs.height() == height || !ours.assumed())) {
            if (theirs.height() != height || theirs.lastHeight() != ours.lastHeight()) {
                throw otherMarks(height);
            } else if (theirs.assumed() && !ours.assumed() && first >= served) {
                throw new SetupException(
                        "an earlier import has published block %d with no mark, which it can get only together with older blocks"
                                .formatted(height));
            }
            joined.put(height, theirs.assumed() ? ours : theirs);
        }
    }

    /** The past with these inputs, once they have been compared with all that is published. */
    ImportedPast past() throws IOException {
        boolean hasMoreBelow = false;
        for (StartingState state : List.copyOf(joined.tailMap(served).values())) {
            long height = state.height();
            hasMoreBelow |= height == served && first < served;
            if (plainInInputs.contains(height) && state.assumed()) {
                joined.remove(height);
                continue;
            } else if (plainInInputs.contains(height)
                    && (state.lastHeight() > height || droppedAt(height).isPresent())) {
                throw otherMarks(height);
            } else if (state.assumed() && hasMoreBelow) {
                requireOneMeaning(height);
            }
            hasMoreBelow = false;
        }
        StartingStates.requireFew(joined.size());
        return first < served
                ? ImportedPast.of(List.copyOf(joined.values()), ownHeight)
                : Objects.requireNonNull(chain.past());
    }

    private void requireOneMeaning(long height) throws IOException {
        Optional<Address> dropped = droppedAt(height);
        if (dropped.isPresent()) {
            throw new SetupException(
                    ("an earlier import began at block %d with no mark, and that block does not list %s, which the older"
                                    + " blocks have. Give that block as an input too: with \"stateBegins\": true if it"
                                    + " lists every account, or false if it lists only those that it changed")
                            .formatted(height, dropped.get()));
        }
    }

    /** An account that a state in that one block would empty. */
    private Optional<Address> droppedAt(long height) throws IOException {
        return earlier.droppedAt(height, at(joined, height - 1).height());
    }

    private List<BlockInfo> blocks(long from, long end) throws IOException {
        List<BlockInfo> blocks = new ArrayList<>(bulk.blocks().between(from, Math.min(end, served)));
        if (end > served) {
            log.forEach(Math.max(from, served) - ownHeight, end - ownHeight, entry -> blocks.add(entry.block()));
        }
        return blocks;
    }

    /** A state's blocks have it in place of their changes, which an input from further down has. An assumed one must agree with those. */
    private boolean canBeStateOf(BlockInfo input, BlockInfo published, StartingState state) throws IOException {
        if (!state.assumed()) {
            return true;
        }
        Block changes = earlier.read(input);
        Block whole = earlier.read(published);
        Map<Address, Account> listed = new HashMap<>();
        whole.accounts().forEach(account -> listed.put(account.address(), account));
        return input.header().equals(published.header())
                && changes.transactions().equals(whole.transactions())
                && changes.ethereum().equals(whole.ethereum())
                && changes.accounts().stream()
                        .allMatch(each ->
                                each.equals(listed.getOrDefault(each.address(), Account.unknown(each.address()))));
    }

    private static StartingState at(NavigableMap<Long, StartingState> states, long height) {
        return Objects.requireNonNull(states.floorEntry(height)).getValue();
    }

    private static SetupException otherMarks(long height) {
        return new SetupException(
                "an earlier import has published block %d with another stateBegins or stateFrom, which cannot be replaced"
                        .formatted(height));
    }
}
