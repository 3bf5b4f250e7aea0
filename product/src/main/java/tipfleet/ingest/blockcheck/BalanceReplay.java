package tipfleet.ingest.blockcheck;

import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.ledger.Address;
import tools.jackson.databind.JsonNode;

/**
 * Does a block's bookkeeping again: values, fees, contracts' payments, withdrawals and rewards. If that gives the
 * balances that the node reports, then nothing that moved money is missing or wrong.
 *
 * <p>Say that Alice calls contract C with 3 ETH, C pays them to Bob, and both tracers lose that payment. Nobody asks
 * about Bob. But the replay leaves C with 3 ETH where the node says 0, so the block is not published.
 */
public final class BalanceReplay {
    private static final BigInteger GWEI = BigInteger.TEN.pow(9);
    private static final BigInteger ETHER = BigInteger.TEN.pow(18);

    private final Function<Address, BigInteger> before;
    private final Map<Address, BigInteger> balances = new HashMap<>();

    private BalanceReplay(Function<Address, BigInteger> before) {
        this.before = before;
    }

    /** Forks changed the reward at heights that differ from chain to chain, so any that Ethereum has had may fit. */
    public static List<BigInteger> possibleRewards(CheckedHeader header) {
        return (header.isProofOfWork() ? Stream.of(2, 3, 5, 0) : Stream.of(0))
                .map(ether -> ETHER.multiply(BigInteger.valueOf(ether)))
                .toList();
    }

    /** The new balance of every account that paid or was paid. Which those are does not depend on {@code before}. */
    public static Map<Address, BigInteger> run(
            CheckedBlock block, List<CallTrace> calls, BigInteger reward, Function<Address, BigInteger> before) {
        BalanceReplay replay = new BalanceReplay(before);
        DaoFork.drainedBefore(block.header())
                .forEach(account -> replay.move(account, DaoFork.REFUND, before.apply(account)));
        for (int i = 0; i < calls.size(); i++) {
            replay.apply(block.header(), block.transactions().get(i), calls.get(i));
        }
        for (JsonNode withdrawal : block.withdrawals()) {
            replay.add(
                    ReplyFields.address(withdrawal, "address"),
                    ReplyFields.quantity(withdrawal, "amount").multiply(GWEI));
        }
        if (block.header().isProofOfWork()) {
            replay.reward(block, reward);
        }
        return replay.balances;
    }

    /** The same for one transaction. */
    static Map<Address, BigInteger> run(
            CheckedHeader header,
            CheckedTransaction transaction,
            CallTrace calls,
            Function<Address, BigInteger> before) {
        BalanceReplay replay = new BalanceReplay(before);
        replay.apply(header, transaction, calls);
        return replay.balances;
    }

    private void apply(CheckedHeader header, CheckedTransaction transaction, CallTrace calls) {
        TransactionFee fee = transaction.fee();
        add(transaction.from(), transaction.minted().subtract(fee.total()));
        if (calls.succeeded()) {
            move(transaction.from(), transaction.target(), transaction.value());
        }
        calls.payments().forEach(payment -> move(payment.from(), payment.to(), payment.value()));
        add(header.miner(), fee.tip());
        fee.vaults().forEach(this::add);
        for (Address contract : calls.selfDestructed()) {
            // What it left to itself, or was paid afterwards, is burnt with it.
            boolean deleted = !header.keepsOldContracts() || calls.created().contains(contract);
            if (deleted && header.burnsDeletedBalances()) {
                balances.put(contract, ZERO);
            }
        }
    }

    /** An uncle's miner gets 7/8 of a reward, less 1/8 for each further block of age. The miner gets 1/32 for it. */
    private void reward(CheckedBlock block, BigInteger reward) {
        CheckedHeader header = block.header();
        add(header.miner(), reward);
        for (CheckedHeader uncle : block.uncles()) {
            add(header.miner(), reward.shiftRight(5));
            add(
                    uncle.miner(),
                    reward.multiply(BigInteger.valueOf(8 + uncle.height() - header.height()))
                            .shiftRight(3));
        }
    }

    private void move(Address from, Address to, BigInteger value) {
        add(from, value.negate());
        add(to, value);
    }

    private void add(Address account, BigInteger value) {
        balances.put(account, balances.computeIfAbsent(account, before).add(value));
    }
}
