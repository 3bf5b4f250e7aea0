package tipfleet.lab.synthetic;

import static tipfleet.lab.synthetic.SyntheticLedger.FIRST_HEIGHT;

import java.nio.LongBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.ledger.BlockHeader;

/**
 * The blocks below a synthetic ledger's first generated one. Any payment, account's history or balance in them is a few steps of
 * arithmetic, so years of them cost nothing. Their sequences are negative, and they have no forks. Any thread may use it.
 *
 * <p>Accounts form <i>bands</i>, each half as large as the last and with as many rows of every block, which is Zipf's law by octaves. A
 * band's accounts take turns as the senders and recipients of its rows. The busiest accounts share the last band, so that none is named
 * more than {@link #MOST_MENTIONS} times in a block. All payments have one size when they are stored, and so do all states.
 */
public final class ComputedPast {
    /** Beyond this, a run would leave an account's payments to the block's own index. */
    public static final int MOST_MENTIONS = 16;

    private static final int LEAST_UNITS = 1 << 30;
    private static final int FIRST_NONCE = 1 << 28;

    private record Band(int firstAccount, int accounts, int firstRow, int rows) {}

    private final LedgerSettings settings;
    private final List<Band> bands = new ArrayList<>();

    public ComputedPast(LedgerSettings settings) {
        this.settings = settings;
        int accounts = settings.accounts();
        int rows = settings.meanPayments();
        int share = Math.ceilDiv(rows, Integer.SIZE - Integer.numberOfLeadingZeros(accounts));
        while (rows > share && accounts / 2 > Math.ceilDiv(2 * (rows - share), MOST_MENTIONS)) {
            rows -= share;
            bands.add(new Band(accounts / 2, accounts - accounts / 2, rows, share));
            accounts /= 2;
        }
        bands.add(new Band(0, accounts, 0, rows));
    }

    public long topHeight() {
        return settings.pastHeight(-1);
    }

    public boolean has(long height) {
        return FIRST_HEIGHT <= height && height <= topHeight();
    }

    /** The block, without its accounts' states. Its payments are computed as they are read. */
    public SyntheticBlock block(long height) {
        int sequence = (int) (height - topHeight() - 1);
        var name = new SyntheticName(settings, sequence);
        var header = new BlockHeader(
                height,
                name.hash(),
                height == FIRST_HEIGHT
                        ? SyntheticLedger.BEFORE_FIRST
                        : new SyntheticName(settings, sequence - 1).hash(),
                Math.max(
                        0,
                        SyntheticLedger.FIRST_TIME_SECONDS
                                + sequence * settings.interval().toMillis() / 1000),
                settings.meanPayments());
        return new SyntheticBlock(
                name,
                sequence - 1,
                header,
                Duration.ZERO,
                false,
                false,
                new Rows(sequence),
                new AccountStates(LongBuffer.allocate(0)));
    }

    public Mentions of(int account) {
        int band = 0;
        while (bands.get(band).firstAccount() > account) {
            band++;
        }
        return new Mentions(bands.get(band), account - bands.get(band).firstAccount());
    }

    /** The payments that name one account, numbered from 0, oldest first. */
    public static final class Mentions {
        private final Band band;
        private final int turn;

        private Mentions(Band band, int turn) {
            this.band = band;
            this.turn = turn;
        }

        /** How many are at or below that height. */
        public long countTo(long height) {
            return Math.ceilDiv((height + 1 - FIRST_HEIGHT) * 2 * band.rows() - turn, band.accounts());
        }

        /** Whether any is in those heights or between them. */
        public boolean anyBetween(long lowest, long highest) {
            long turns = (highest + 1 - lowest) * 2 * band.rows();
            return turns >= band.accounts()
                    || Math.floorMod(turn - (lowest - FIRST_HEIGHT) * 2 * band.rows(), band.accounts()) < turns;
        }

        /** If not, no block has more than one. */
        public boolean areInEveryBlock() {
            return band.accounts() < 2 * band.rows();
        }

        public long height(long number) {
            return FIRST_HEIGHT + payment(number) / band.rows();
        }

        public int row(long number) {
            return band.firstRow() + (int) (payment(number) % band.rows());
        }

        public int highestRow() {
            return band.firstRow() + band.rows() - 1;
        }

        /** The balance after so many. It is drawn anew each time, since no fleet adds payments up. */
        public long balanceUnits(long count) {
            return count == 0 ? 0 : units(band.firstAccount() + turn, count);
        }

        /** The nonce after so many. The band's even turns are senders'. */
        public int nonce(long count) {
            return count == 0 ? 0 : FIRST_NONCE + sent(count);
        }

        private int sent(long count) {
            int first = 1 - turn % 2;
            return (int) (band.accounts() % 2 == 0 ? first * count : (count + first) / 2);
        }

        private long payment(long number) {
            return (turn + number * band.accounts()) / 2;
        }
    }

    /** One block's payments. */
    final class Rows extends Payments {
        private final int sequence;

        private Rows(int sequence) {
            super(0);
            this.sequence = sequence;
        }

        @Override
        public int size() {
            return settings.meanPayments();
        }

        @Override
        public long id(int row) {
            return idOf(sequence, row);
        }

        @Override
        public int sender(int row) {
            return party(row, 0);
        }

        @Override
        public int recipient(int row) {
            return party(row, 1);
        }

        @Override
        public int valueUnits(int row) {
            return units(sequence, row);
        }

        @Override
        public int nonce(int row) {
            Band band = bandOf(row);
            long turns = turnsBefore(band, row);
            return FIRST_NONCE + new Mentions(band, (int) (turns % band.accounts())).sent(turns / band.accounts());
        }

        @Override
        public boolean succeeded(int row) {
            return true;
        }

        private int party(int row, int side) {
            Band band = bandOf(row);
            return band.firstAccount() + (int) ((turnsBefore(band, row) + side) % band.accounts());
        }

        private long turnsBefore(Band band, int row) {
            return 2 * ((settings.pastHeight(sequence) - FIRST_HEIGHT) * band.rows() + row - band.firstRow());
        }

        private Band bandOf(int row) {
            return bands.get(Math.min(
                    bands.size() - 1, (size() - 1 - row) / bands.getFirst().rows()));
        }
    }

    private static int units(long first, long second) {
        return LEAST_UNITS + (int) (Mix.of(first, second) & (LEAST_UNITS - 1));
    }
}
