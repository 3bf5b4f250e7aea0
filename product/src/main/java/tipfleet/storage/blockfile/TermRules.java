package tipfleet.storage.blockfile;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.EventLog;
import tipfleet.storage.ethereum.Topics;
import tipfleet.storage.ethereum.TransferRules;

/** Lists the <i>terms</i> of a transaction: the addresses and topics by which it can be searched for. Block files store the result, so it must not change. */
final class TermRules {
    /** Is shown each term, perhaps more than once. */
    @FunctionalInterface
    interface Visitor {
        /** The contract is that of a topic's log, or the token of a party's transfer. */
        void term(Hash term, TermRole role, @Nullable Address contract);

        /** There is a log, which may have no term. */
        default void log() {}
    }

    private TermRules() {}

    /** Parses the logs once. Leave out the transaction's {@code ethereum} member if its block has none. */
    static void forEach(Transaction transaction, Visitor visitor) {
        List<AssetTransfer> transfers = TransferRules.of(transaction, log -> ofLog(log, visitor));
        for (AssetTransfer transfer : transfers) {
            TermRole party = TermRole.party(transfer.kind().family);
            visitor.term(Topics.of(transfer.from()), party, transfer.asset());
            visitor.term(Topics.of(transfer.to()), party, transfer.asset());
            if (transfer.asset() != null) {
                visitor.term(Topics.of(transfer.asset()), TermRole.ASSET, null);
            }
        }
        for (Address party : TransferRules.derivedParties(transaction, transfers)) {
            visitor.term(Topics.of(party), TermRole.DERIVED_PARTY, null);
        }
    }

    private static void ofLog(EventLog log, Visitor visitor) {
        visitor.log();
        if (log.address() != null) {
            visitor.term(Topics.of(log.address()), TermRole.CONTRACT, null);
        }
        for (int place = 0; place < BlockMember.MOST_TOPICS; place++) {
            Hash topic = log.topic(place);
            if (topic != null) {
                visitor.term(topic, TermRole.topic(place), log.address());
            }
        }
    }
}
