package tipfleet.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.reader.ReadSettings;

/** How to read an Ethereum node. */
final class ReadOptions {
    @Option(
            names = "--rules",
            paramLabel = "RULES",
            description = "For a chain whose id is not known: how it changes balances, ${COMPLETION-CANDIDATES}.")
    private @Nullable ChainRules rules;

    // It saves two proofs for each account of each block. It is off because nothing then checks that the node keeps to
    // the rules,
    // and is for a node that gives no proofs, or gives them too slowly: see journal/bugs/follower/unseen-credit.md.
    @Option(
            names = "--trust-traces",
            description =
                    "Ask for no eth_getProof. Give it only if the chain's id is known and its balances change by its"
                            + " public rules alone; on anvil, if no edit arrives while a block is mined. Otherwise a balance can be wrong.")
    private boolean trustTraces;

    @Option(
            names = "--state",
            paramLabel = "FILE",
            description = "For a new ledger: the chain's genesis file, or a state dump. Anvil needs none.")
    private @Nullable Path state;

    @Option(
            names = "--accounts-per-block",
            defaultValue = "500000",
            paramLabel = "N",
            description = "For a new ledger: a larger --state is spread over its first blocks, up to 256 of them.")
    private int accountsPerBlock;

    @Option(
            names = "--batch-size",
            paramLabel = "N",
            defaultValue = "100",
            description = "The most calls in one request to the node.")
    private int batchSize;

    ReadSettings settings() {
        return new ReadSettings(rules, trustTraces, state, accountsPerBlock, batchSize);
    }
}
