package tipfleet.bulk;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.Parallel;

/** Compares a block with the accounts that the blocks below it have left. It reads them from the archive, newest first. */
record EarlierAccounts(BulkImport bulk, Blocks blocks) {
    private static final int BLOCKS_PER_LOOK = 1_024;

    interface Blocks {
        /** From that height up to but not including the other. */
        List<BlockInfo> between(long from, long end) throws IOException;
    }

    /** An account that a state in that one block would empty, if the block at {@code bottom} lists every account. */
    Optional<Address> droppedAt(long height, long bottom) throws IOException {
        bulk.progress.doing("comparing block " + height + " with the accounts below it");
        Set<Address> settled = new HashSet<>();
        read(blocks.between(height, height + 1).getFirst()).accounts().forEach(each -> settled.add(each.address()));
        for (long end = height; end > bottom; end -= BLOCKS_PER_LOOK) {
            for (List<BlockInfo> some : blocks.between(Math.max(bottom, end - BLOCKS_PER_LOOK), end).reversed().stream()
                    .gather(Gatherers.windowFixed(bulk.jobs.count))
                    .toList()) {
                for (List<Account> accounts :
                        Parallel.map(some, some.size(), block -> read(block).accounts())) {
                    for (Account account : accounts) {
                        if (settled.add(account.address()) && !account.equals(Account.unknown(account.address()))) {
                            return Optional.of(account.address());
                        }
                    }
                }
            }
        }
        return Optional.empty();
    }

    Block read(BlockInfo block) throws IOException {
        return ImportJobs.retrying(() -> SeamAccounts.read(bulk.archive, block));
    }
}
