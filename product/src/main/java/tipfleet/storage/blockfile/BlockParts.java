package tipfleet.storage.blockfile;

import java.io.IOException;
import java.util.function.Consumer;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/**
 * A block whose lists may still be arriving.
 *
 * @param header memory is set aside by its count of transactions
 * @param binaryBytes about the size of the block as a {@link BinaryBlock}
 */
public record BlockParts(BlockHeader header, Bytes ethereum, long binaryBytes, Lists lists) {
    /** May be read once. */
    public interface Lists {
        /** Gives as many transactions as the header says, and then the accounts, or throws. */
        void read(Consumer<Transaction> transactions, Consumer<Account> accounts) throws IOException;
    }

    public static BlockParts of(Block block) {
        return new BlockParts(block.header(), block.ethereum(), BinaryBlock.size(block), (transactions, accounts) -> {
            block.transactions().forEach(transactions);
            block.accounts().forEach(accounts);
        });
    }
}
