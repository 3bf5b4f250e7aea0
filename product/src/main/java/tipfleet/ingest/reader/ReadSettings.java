package tipfleet.ingest.reader;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.runtime.os.SetupException;

/**
 * How blocks are read from a node.
 *
 * @param rules null to go by the chain id
 * @param trustTraces to do without proofs of the state, on a chain whose rules are known
 * @param stateFile the accounts at the ledger's first block
 * @param accountsPerBlock how many of those one block should carry
 * @param batchSize the most calls in one request to the node
 */
public record ReadSettings(
        @Nullable ChainRules rules,
        boolean trustTraces,
        @Nullable Path stateFile,
        int accountsPerBlock,
        int batchSize) {
    public ReadSettings {
        if (batchSize < 1 || accountsPerBlock < 1) {
            throw new SetupException("--batch-size and --accounts-per-block must be positive");
        }
    }
}
