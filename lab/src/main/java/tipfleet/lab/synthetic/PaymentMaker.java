package tipfleet.lab.synthetic;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;

/** Fills blocks with payments that the bank's state allows, and applies them: first abandoned ones, then new ones. */
final class PaymentMaker {
    private static final int FAILED_PERCENT = 3;
    private static final int CREATION_PERCENT = 1;
    private static final int SELF_PERCENT = 1;
    private static final int LOWEST_FUNDING_UNITS = 1_000_000;

    private final LedgerSettings settings;
    private final Bank bank;
    private final Popularity popularity;
    private final Deque<Payments> abandoned = new ArrayDeque<>();
    private int abandonedRow;

    PaymentMaker(LedgerSettings settings, Bank bank) {
        this.settings = settings;
        this.bank = bank;
        popularity = new Popularity(settings, Popularity.STANDARD_EXPONENT);
    }

    /** Offers these payments, oldest block first, to the coming blocks, in place of any that still wait. */
    void offerAgain(List<Payments> blocks) {
        abandoned.clear();
        abandoned.addAll(blocks);
        abandonedRow = 0;
    }

    Payments fill(int sequence, RandomGenerator random) {
        int spread = settings.maxPayments() - settings.meanPayments();
        int count = settings.meanPayments() + random.nextInt(-spread, spread + 1);
        var payments = new Payments(count);
        while (payments.size() < roomForOld(count) && !abandoned.isEmpty()) {
            includeAgain(payments, abandoned.getFirst(), abandonedRow);
            passOffer();
        }
        while (!payments.isFull()) {
            addNew(payments, sequence, random);
            bank.apply(payments, payments.size() - 1);
        }
        return payments;
    }

    /** Passes over the offers that {@link #fill} went through when it made these payments. */
    void skip(Payments made) {
        for (int found = 0; found < roomForOld(made.size()) && !abandoned.isEmpty(); passOffer()) {
            found += abandoned.getFirst().id(abandonedRow) == made.id(found) ? 1 : 0;
        }
    }

    /** Old payments fill only part of a block, so that many of them land at another height. */
    private static int roomForOld(int count) {
        return Math.ceilDiv(2 * count, 3);
    }

    private void passOffer() {
        if (++abandonedRow == abandoned.getFirst().size()) {
            abandoned.removeFirst();
            abandonedRow = 0;
        }
    }

    /** A payment comes back only with the nonce that it had, which also keeps it from being on one chain twice. */
    private void includeAgain(Payments payments, Payments old, int row) {
        int sender = old.sender(row);
        long spendable = bank.spendable(sender, old.id(row));
        if (bank.nonce(sender) == old.nonce(row) && spendable >= 0) {
            boolean succeeded = old.succeeded(row) && old.valueUnits(row) <= spendable;
            payments.add(old.id(row), sender, old.recipient(row), old.valueUnits(row), old.nonce(row), succeeded);
            bank.apply(payments, payments.size() - 1);
        }
    }

    private void addNew(Payments payments, int sequence, RandomGenerator random) {
        long id = Payments.idOf(sequence, payments.size());
        int sender = popularity.draw(random, sequence);
        long spendable = bank.spendable(sender, id);
        if (spendable < 0) {
            // An empty account is first funded from a huge one, as by an exchange.
            int exchange = random.nextInt(Popularity.HUGE_ACCOUNTS);
            int value = random.nextInt(LOWEST_FUNDING_UNITS, Integer.MAX_VALUE);
            payments.add(id, exchange, sender, value, bank.nonce(exchange), true);
            return;
        }
        int kind = random.nextInt(100);
        boolean succeeded = random.nextInt(100) >= FAILED_PERCENT;
        if (kind < CREATION_PERCENT) {
            payments.add(id, sender, Payments.NOBODY, 0, bank.nonce(sender), succeeded);
            return;
        }
        int recipient = kind < CREATION_PERCENT + SELF_PERCENT ? sender : popularity.draw(random, sequence);
        int value = (int) (Math.min(spendable, random.nextInt(Integer.MAX_VALUE)) >> random.nextInt(16));
        payments.add(id, sender, recipient, value, bank.nonce(sender), succeeded);
    }
}
