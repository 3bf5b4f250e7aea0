package tipfleet.bulk;

import java.io.IOException;
import java.util.Optional;
import tipfleet.protocol.chain.StartingState;
import tipfleet.protocol.ledger.Address;
import tipfleet.runtime.os.SetupException;

/**
 * Refuses inputs with an {@linkplain StartingState#assumed assumed} state above older blocks, unless the balances are the same whether
 * it is a state or not.
 */
final class AssumedStates {
    private AssumedStates() {}

    static void requireOneMeaningBelow(long end, BulkImport bulk) throws IOException {
        EarlierAccounts earlier =
                new EarlierAccounts(bulk, (from, to) -> bulk.blocks().between(from, to));
        JoinedInputs blocks = bulk.blocks();
        long stateBelow = blocks.height();
        while (blocks.height() < end && blocks.remaining() > 0) {
            long height = blocks.next().height();
            StartingState state = blocks.lastState();
            Optional<Address> dropped = state.height() > stateBelow && state.assumed()
                    ? earlier.droppedAt(height, stateBelow)
                    : Optional.empty();
            if (dropped.isPresent()) {
                throw new SetupException(
                        ("%s was the unmarked first block of an import, and does not list %s, which the older blocks have."
                                        + " If it lists every account, take stateAssumed out. If it lists only those that it"
                                        + " changed, let the older input have it too, with \"stateBegins\": false")
                                .formatted(blocks.lastPlace(), dropped.get()));
            }
            stateBelow = state.height();
        }
    }
}
