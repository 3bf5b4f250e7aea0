package tipfleet.lab.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import tipfleet.lab.model.LedgerModel;
import tipfleet.lab.model.ModelBlock;
import tipfleet.lab.model.Query;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.Payments;
import tipfleet.lab.synthetic.Popularity;
import tipfleet.lab.synthetic.TokenMove;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** Draws a workload's queries, about the ledger as it stands at some tip. */
final class QueryMaker {
    private static final int ADDRESSES_AT_ONCE = 20;
    private static final double MEAN_RECENT_AGE = 8;
    private static final int MAX_WAITING_PAGES = 64;

    private final Workload.Keys keys;
    private final List<Map.Entry<Workload.Kind, Double>> weights;
    private final double totalWeight;
    private final LedgerModel model;
    private final Derived derived;
    private final Popularity popularity;
    private final RandomGenerator random;
    private final Deque<Query> historyPages = new ArrayDeque<>();
    private final Deque<Query> tokenPages = new ArrayDeque<>();
    private final Deque<Query> blockPages = new ArrayDeque<>();

    QueryMaker(Workload workload, LedgerModel model, RandomGenerator random) {
        this.model = model;
        this.random = random;
        keys = workload.keys();
        weights = workload.mix().entrySet().stream()
                .filter(weight -> weight.getValue() > 0)
                .map(Map.Entry::copyOf)
                .toList();
        totalWeight = weights.stream().mapToDouble(Map.Entry::getValue).sum();
        derived = new Derived(model.settings());
        popularity = new Popularity(model.settings(), keys.zipf());
    }

    Query next(ModelBlock tip) {
        Query query = ofAnyKind(tip);
        if (keys.atPercent() == 0 || query instanceof Query.At || !chance(keys.atPercent())) {
            return query;
        }
        // Some of these blocks are too old, or abandoned. One above the tip would only be refused.
        ModelBlock block = model.block(Math.max(0, tip.sequence() - random.nextInt(Query.At.NEWEST_BLOCKS + 4)));
        return new Query.At(query, block.header().height() > tip.header().height() ? tip : block);
    }

    private Query ofAnyKind(ModelBlock tip) {
        return switch (kind()) {
            case TRANSACTION -> new Query.Transaction(transactionHash(tip));
            case TIP -> new Query.Tip();
            case BALANCE -> new Query.Balance(address(tip));
            case BALANCES -> new Query.Balances(addresses(tip));
            case HISTORY ->
                Objects.requireNonNullElseGet(
                        historyPages.poll(), () -> new Query.History(address(tip), Query.DEFAULT_LIMIT, null));
            case BLOCK ->
                random.nextBoolean() ? new Query.BlockByHeight(height(tip)) : new Query.BlockByHash(blockHash(tip));
            case TRANSFERS -> Objects.requireNonNullElseGet(tokenPages.poll(), () -> transfers(tip));
            case LOGS ->
                Objects.requireNonNullElseGet(
                        tokenPages.poll(), () -> new Query.Logs(TokenMove.draw(random.nextDouble()), null));
            case ASSETS -> new Query.Assets(address(tip));
            case HISTORY_COUNT -> new Query.HistoryCount(address(tip));
            case BLOCK_TRANSACTIONS ->
                Objects.requireNonNullElseGet(
                        blockPages.poll(), () -> new Query.BlockTransactions(height(tip), Query.DEFAULT_LIMIT, null));
        };
    }

    /** May ask for this page in place of a coming first page of its kind. */
    void offerNextPage(Query page) {
        Deque<Query> waiting = switch (page instanceof Query.At at ? at.query() : page) {
            case Query.History _ -> historyPages;
            case Query.BlockTransactions _ -> blockPages;
            default -> tokenPages;
        };
        if (chance(keys.nextPagePercent()) && waiting.size() < MAX_WAITING_PAGES) {
            waiting.add(page);
        }
    }

    /** Half are an account's, a quarter a token's, and a quarter both. */
    private Query transfers(ModelBlock tip) {
        int shape = random.nextInt(4);
        return new Query.Transfers(
                shape == 0 ? null : address(tip), shape < 2 ? TokenMove.draw(random.nextDouble()) : null, null);
    }

    private Workload.Kind kind() {
        double left = random.nextDouble(totalWeight);
        for (Map.Entry<Workload.Kind, Double> weight : weights) {
            left -= weight.getValue();
            if (left < 0) {
                return weight.getKey();
            }
        }
        return weights.getLast().getKey();
    }

    /** Half the misses are a wallet's polls for a payment that is about to appear. */
    private Hash transactionHash(ModelBlock tip) {
        boolean miss = chance(keys.missPercent());
        if (miss && random.nextBoolean()) {
            return unknownHash();
        }
        Payments payments = (miss ? model.block(tip.sequence() + 2) : pastBlock(tip)).payments();
        return derived.paymentHash(payments.id(random.nextInt(payments.size())));
    }

    private Hash blockHash(ModelBlock tip) {
        return chance(keys.missPercent())
                ? unknownHash()
                : pastBlock(tip).header().hash();
    }

    private long height(ModelBlock tip) {
        return chance(keys.missPercent())
                ? tip.header().height() + random.nextInt(1, 100)
                : pastBlock(tip).header().height();
    }

    /** Abandoned blocks are drawn like any other, as users hold on to what they saw. */
    private ModelBlock pastBlock(ModelBlock tip) {
        int blocks = model.settings().pastBlocks() + tip.sequence() + 1;
        int age = chance(keys.anyAgePercent())
                ? random.nextInt(blocks)
                : (int) (random.nextExponential() * MEAN_RECENT_AGE) % blocks;
        return model.block(tip.sequence() - age);
    }

    private List<Address> addresses(ModelBlock tip) {
        var addresses = new ArrayList<Address>(ADDRESSES_AT_ONCE);
        while (addresses.size() < ADDRESSES_AT_ONCE) {
            addresses.add(address(tip));
        }
        return addresses;
    }

    private Address address(ModelBlock tip) {
        return derived.address(popularity.draw(random, tip.sequence()));
    }

    private Hash unknownHash() {
        return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    private boolean chance(double percent) {
        return random.nextDouble(100) < percent;
    }
}
