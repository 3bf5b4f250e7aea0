package tipfleet.protocol.ledger;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A transaction as it was published.
 *
 * @param to null when the transaction creates a contract
 * @param ethereum the optional {@code ethereum} member as canonical JSON, or empty; only JSON-RPC looks inside
 * @param transfers in their published order
 */
public record Transaction(
        Hash hash,
        Address from,
        @Nullable Address to,
        Amount value,
        Amount fee,
        long nonce,
        boolean succeeded,
        Bytes data,
        Bytes ethereum,
        List<Transfer> transfers) {
    private static final int TRANSFER_BYTES = 96;

    /** A transaction with no transfers. */
    public Transaction(
            Hash hash,
            Address from,
            @Nullable Address to,
            Amount value,
            Amount fee,
            long nonce,
            boolean succeeded,
            Bytes data,
            Bytes ethereum) {
        this(hash, from, to, value, fee, nonce, succeeded, data, ethereum, List.of());
    }

    public Transaction withTransfers(List<Transfer> others) {
        return new Transaction(hash, from, to, value, fee, nonce, succeeded, data, ethereum, others);
    }

    public Transaction withoutEthereum() {
        return new Transaction(hash, from, to, value, fee, nonce, succeeded, data, Bytes.EMPTY, transfers);
    }

    /** Roughly the size of its parts that have no fixed size. Limits on reading count this, so replicas agree on them. */
    public int weightBytes() {
        return data.length() + ethereum.length() + TRANSFER_BYTES * transfers.size();
    }

    /** The accounts that its published fields name, each once. Its logs and its receipt may name more. */
    public List<Address> parties() {
        return parties(from, to, transfers);
    }

    /** The sender, the recipient, and the senders and recipients of the transfers. A transfer's asset is no party. */
    public static List<Address> parties(Address from, @Nullable Address to, List<Transfer> transfers) {
        List<Address> direct = to == null || to.equals(from) ? List.of(from) : List.of(from, to);
        if (transfers.isEmpty()) {
            return direct;
        }
        Set<Address> parties = new LinkedHashSet<>(direct);
        for (Transfer transfer : transfers) {
            parties.add(transfer.from());
            parties.add(transfer.to());
        }
        return List.copyOf(parties);
    }
}
