package tipfleet.serving.link;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import tipfleet.serving.admission.ImportState;

/**
 * Measures how fast one of a replica's event loops gets through its gateways' calls, and shares out that much room among their
 * links. So no backlog can lie unread in a socket, where no deadline or priority would reach it. Pure; that loop owns it.
 *
 * <p>A call is <i>settled</i> once it no longer waits for this machine: it has ended, has turned out to be costly, or waits for
 * another. The speed is the calls settled for each second in which any was unsettled. That is by the wall clock, so it
 * falls with a processor quota, cold code, a slow disk or an import, and none of those has to be detected.
 */
final class WindowSizer {
    /** All windows together hold this much work. It covers a gateway's longest pause between packets, three times over. */
    static final long WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Room for a few calls that come together by chance, on a link whose part of the work is less. */
    private static final int BURST = 4;

    /** The bursts of all links together hold no more work than this, or one call each. With more, the last to be read would take the replica for dead. */
    private static final long BURSTS_NANOS = ReplicaLink.DEAD_SILENCE_NANOS;

    /** The past counts half after each such stretch, unless that would leave too few calls to judge by. */
    private static final long MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int FEWEST_CALLS = 16;

    private final LongSupplier clock;
    private final ImportPace pace;
    private final List<Account> accounts = new ArrayList<>();
    private int unsettled;
    private long countedNanos;
    private long halvedNanos;

    // A new process is taken to be slow until it has shown otherwise.
    private double calls = 1;
    private double busyNanos = WORK_NANOS / 10.0;

    WindowSizer(LongSupplier nanoClock) {
        clock = nanoClock;
        halvedNanos = clock.getAsLong();
        pace = new ImportPace(halvedNanos);
    }

    Account open() {
        accounts.add(new Account());
        return accounts.getLast();
    }

    private void countBusyTime() {
        long nowNanos = clock.getAsLong();
        // A pause of the whole process says no more for being long.
        busyNanos += Math.min(nowNanos - countedNanos, MEMORY_NANOS);
        countedNanos = nowNanos;
        if (nowNanos - halvedNanos >= MEMORY_NANOS && (calls > 2 * FEWEST_CALLS || busyNanos > MEMORY_NANOS)) {
            halvedNanos = nowNanos;
            calls /= 2;
            busyNanos /= 2;
            accounts.forEach(account -> account.ownCalls /= 2);
        }
    }

    /** One link's calls. */
    final class Account {
        private int settled;
        private double ownCalls;
        private long turnNanos = clock.getAsLong();

        void received() {
            long nowNanos = clock.getAsLong();
            turnNanos = pace.book(nowNanos);
            if (unsettled++ == 0) {
                countedNanos = nowNanos;
            }
        }

        void lagged() {
            pace.lagged();
        }

        boolean mostLinksLag() {
            return pace.mostLinksLag();
        }

        void settle() {
            ownCalls++;
            calls++;
            cancel();
        }

        /** Settles a call that says nothing of the speed. */
        void cancel() {
            settled++;
            if (--unsettled == 0) {
                countBusyTime();
            }
        }

        /** A link gets room by how much it has used, but never under an equal part, so that a quiet one can grow. */
        LinkWindow window(boolean busy, ImportState imports) {
            long nowNanos = clock.getAsLong();
            pace.update(busy, imports, nowNanos);
            if (unsettled > 0) {
                countBusyTime();
            }
            double part = Math.max(ownCalls / calls, 1.0 / accounts.size());
            double perNano = calls / busyNanos;
            double ownPerNano = part * Math.min(perNano, pace.callsPerNano());
            int burst = Math.clamp((long) (ownPerNano * BURSTS_NANOS), 1, BURST);
            return new LinkWindow(
                    settled,
                    Math.max(burst, (int) (ownPerNano * WORK_NANOS)),
                    (int) (perNano * 1e9),
                    accounts.size(),
                    busy,
                    (int) TimeUnit.NANOSECONDS.toMillis(pace.pauseNanos(turnNanos, nowNanos)));
        }

        /** All its calls must have been settled. */
        void close() {
            accounts.remove(this);
        }
    }
}
