package tipfleet.bulk;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Transaction;

/** The accounts that pay or are paid in a block, and that it does not list. A starting state leaves out those that the block has emptied. */
final class UnlistedAccounts {
    private final Map<Address, BigInteger> gains = new HashMap<>();

    /** What new contracts were given. The block does not name them, and they may pass it on. */
    private BigInteger created = BigInteger.ZERO;

    /** None of these is a new contract. */
    private final Set<Address> senders = new HashSet<>();

    UnlistedAccounts(Block block) {
        for (Transaction transaction : block.transactions()) {
            senders.add(transaction.from());
            pay(transaction.from(), null, transaction.fee());
            if (transaction.succeeded()) {
                pay(transaction.from(), transaction.to(), transaction.value());
                created = transaction.to() == null
                        ? created.add(transaction.value().toBigInteger())
                        : created;
                transaction.transfers().stream()
                        .filter(transfer -> transfer.asset() == null)
                        .forEach(transfer -> pay(transfer.from(), transfer.to(), transfer.value()));
            }
        }
        block.accounts().forEach(account -> gains.remove(account.address()));
    }

    Set<Address> all() {
        return gains.keySet();
    }

    /** If so, the block lists a state and not its changes. */
    boolean anyHasLost() {
        return gains.entrySet().stream()
                .anyMatch(each -> each.getValue()
                                .add(senders.contains(each.getKey()) ? BigInteger.ZERO : created)
                                .signum()
                        < 0);
    }

    private void pay(Address from, @Nullable Address to, Amount value) {
        gains.merge(from, value.toBigInteger().negate(), BigInteger::add);
        if (to != null) {
            gains.merge(to, value.toBigInteger(), BigInteger::add);
        }
    }
}
