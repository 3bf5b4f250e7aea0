package tipfleet.ingest.blockcheck;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.storage.ethereum.Keccak;
import tools.jackson.databind.JsonNode;

/**
 * A transaction's transfers: the payments that contracts made, and then its ERC-20 transfers. Not every tracer says
 * where logs fall among calls, and the order must not depend on the node.
 */
final class Transfers {
    private static final String TRANSFER_EVENT =
            Hex.format(Keccak.hash("Transfer(address,address,uint256)".getBytes(US_ASCII)));
    private static final String ADDRESS_PADDING = "0x" + "00".repeat(Hash.BYTES - Address.BYTES);
    private static final int WORD_LENGTH = 2 + 2 * Hash.BYTES;

    /** Since Amsterdam it logs ERC-20's event for every payment of ether (EIP-7708), and it is no token. */
    private static final Address SYSTEM = Address.parse("0xfffffffffffffffffffffffffffffffffffffffe");

    private Transfers() {}

    static List<Transfer> of(CheckedTransaction transaction, CallTrace calls) {
        List<Transfer> transfers = new ArrayList<>();
        calls.payments()
                .forEach(payment ->
                        transfers.add(new Transfer(null, payment.from(), payment.to(), Amount.of(payment.value()))));
        // A receipt has no logs of calls that were reverted.
        for (JsonNode log : transaction.logs()) {
            if (isTokenTransfer(log)) {
                transfers.add(new Transfer(
                        ReplyFields.address(log, "address"),
                        party(log, 1),
                        party(log, 2),
                        Amount.of(new BigInteger(1, ReplyFields.bytes(log, "data")))));
            }
        }
        return transfers;
    }

    /** ERC-721 has the same event with a fourth topic, and any contract may log any words under its name. */
    private static boolean isTokenTransfer(JsonNode log) {
        return log.path("topics").size() == 3
                && topic(log, 0).equals(TRANSFER_EVENT)
                && topic(log, 1).startsWith(ADDRESS_PADDING)
                && topic(log, 2).startsWith(ADDRESS_PADDING)
                && log.path("data").stringValue().length() == WORD_LENGTH
                && !ReplyFields.address(log, "address").equals(SYSTEM);
    }

    private static Address party(JsonNode log, int index) {
        return Address.parse("0x" + topic(log, index).substring(ADDRESS_PADDING.length()));
    }

    private static String topic(JsonNode log, int index) {
        return log.path("topics").path(index).stringValue();
    }
}
