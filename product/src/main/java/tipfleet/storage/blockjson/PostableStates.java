package tipfleet.storage.blockjson;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;

/**
 * A post cannot say that a second starting state begins. So a stream may have one only if it gives the same balances as a plain block: it
 * has one part, and lists every account that the blocks before it have left. One thread owns it.
 */
final class PostableStates {
    /** About 50 MB. The follower spreads a larger state over several blocks. */
    private static final int MAX_ACCOUNTS = 500_000;

    private @Nullable Hash last;
    private long stateFrom;

    /** Those that are not empty. Null unless the stream has been one chain since a state began. */
    private @Nullable Set<Address> accounts;

    /** Takes the stream's next block, and returns it with the marks to post it with. */
    BlockJson.Exported take(BlockJson.Exported given) throws MalformedBlockException {
        BlockJson.Exported next = withImpliedMark(given);
        Block block = next.block();
        boolean isFirst = last == null;
        if (!block.parent().equals(last)) {
            accounts = isFirst && (next.marks().begins() || block.height() == 0) ? new HashSet<>() : null;
        }
        last = block.hash();

        boolean isSecondState = !isFirst && next.marks().begins();
        if (isSecondState) {
            requireLikePlainBlock(next);
        }
        Set<Address> known = accounts;
        if (known != null) {
            for (Account account : block.accounts()) {
                var _ = account.equals(Account.unknown(account.address()))
                        ? known.remove(account.address())
                        : known.add(account.address());
            }
            accounts = known.size() > MAX_ACCOUNTS ? null : known;
        }
        return isSecondState ? next.with(StateMarks.NONE) : next;
    }

    /** An export of release 0.7.0 has only {@code stateFrom}, on its first line. */
    private BlockJson.Exported withImpliedMark(BlockJson.Exported next) {
        Block block = next.block();
        if (next.stateFrom() < Math.max(1, block.height())) {
            return next;
        }
        boolean begins = last == null || (block.parent().equals(last) && next.stateFrom() != stateFrom);
        stateFrom = next.stateFrom();
        return begins ? next.with(new StateMarks(true, stateFrom, 0)) : next;
    }

    private void requireLikePlainBlock(BlockJson.Exported state) throws MalformedBlockException {
        Block block = state.block();
        Set<Address> known = accounts;
        if (known == null
                || state.stateFrom() > block.height()
                || block.accounts().stream()
                                .map(Account::address)
                                .filter(known::contains)
                                .count()
                        < known.size()) {
            throw new MalformedBlockException(
                    FieldPath.ROOT,
                    "a second starting state begins at block " + block.height()
                            + " and may drop earlier accounts, so only `import` can load this chain");
        }
    }
}
