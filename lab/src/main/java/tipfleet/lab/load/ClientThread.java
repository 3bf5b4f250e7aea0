package tipfleet.lab.load;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.balance.Balancer;
import tipfleet.lab.balance.Owner;
import tipfleet.lab.balance.ReplicaAddress;
import tipfleet.lab.record.RecordClock;
import tipfleet.lab.record.RecordWriter;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.IntervalStats;

/** One event loop's share of a run. Everything that it builds belongs to that loop. */
final class ClientThread {
    private static final long SWEEP_MICROS = 5_000;
    private static final long LATE_MICROS = 1_000;

    /** After this many sends in a row the loop reads, so that a thread which has fallen behind still sees answers. */
    private static final int MAX_SENDS_AT_ONCE = 64;

    /**
     * A thread with a higher rate sleeps to the end of each round, and no answer wakes it. That saves about a twelfth of its time.
     * The delay, in sending and in reading, counts in the waits.
     */
    private static final double ROUNDS_ABOVE_RATE = 20_000;

    private static final long ROUND_MICROS = 250;

    private final EventLoop loop;
    private final FollowedLedger ledger;
    private final RunTimes times;
    private final ArrivalSchedule schedule;
    private final QueryMaker queries;
    private final Tallies tallies;
    private final Balancer balancer;
    private final Judge judge;
    private final Requests requests;
    private final List<ReadChain> chains = new ArrayList<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final boolean worksInRounds;
    private long sweepDueMicros;
    private long roundBeganMicros;

    ClientThread(
            EventLoop loop,
            LoadSettings settings,
            FollowedLedger ledger,
            RunTimes times,
            SplittableRandom random,
            @Nullable RecordWriter record,
            Consumer<IntervalStats> seconds) {
        this.loop = loop;
        this.ledger = ledger;
        this.times = times;
        Workload workload = settings.workload();
        worksInRounds = workload.rate() / settings.threads() > ROUNDS_ABOVE_RATE;
        schedule = new ArrivalSchedule(
                workload, 1.0 / settings.threads(), times.firstMicros(), times.startMicros(), random.split());
        queries = new QueryMaker(workload, ledger.model(), random.split());
        tallies = new Tallies(times.firstMicros() / IntervalStats.MICROS_PER_SECOND, seconds);
        var owner = new Owner(loop, RecordClock::nowMicros, finished::completeExceptionally);
        ClientDeadlines patience = settings.patience();
        var replicas = settings.replicas().stream().map(ReplicaAddress::resolve).toList();
        balancer = new Balancer(
                owner,
                replicas,
                settings.threads(),
                settings.connections(),
                patience.hedge(),
                patience.attempt(),
                random.split());
        judge = new Judge(ledger, queries, tallies, record);
        requests = new Requests(loop, balancer, judge, tallies, patience);
    }

    void addChain(int number) {
        chains.add(new ReadChain(number, balancer, judge));
    }

    /** The result completes when the thread's last second has been handed on. */
    CompletableFuture<Void> start() {
        loop.execute(this::wake);
        return finished;
    }

    private void wake() {
        try {
            sendDue();
            long now = RecordClock.nowMicros();
            if (now >= sweepDueMicros) {
                sweep(now);
                sweepDueMicros = now + SWEEP_MICROS;
            }
            if (!finished.isDone()) {
                long next = Math.min(sweepDueMicros, nextDueMicros());
                if (worksInRounds) {
                    if (next > now) {
                        LockSupport.parkNanos(1000 * (roundBeganMicros + ROUND_MICROS - now));
                    }
                    roundBeganMicros = RecordClock.nowMicros();
                    next = roundBeganMicros;
                }
                loop.schedule(this::wake, next - RecordClock.nowMicros(), TimeUnit.MICROSECONDS);
            }
        } catch (RuntimeException | Error e) {
            finished.completeExceptionally(e);
        }
    }

    private long nextDueMicros() {
        return schedule.dueMicros() < times.endMicros() ? schedule.dueMicros() : Long.MAX_VALUE;
    }

    private void sendDue() {
        long now = RecordClock.nowMicros();
        for (int sent = 0; sent < MAX_SENDS_AT_ONCE && nextDueMicros() <= now; sent++) {
            long due = schedule.dueMicros();
            if (now - due > LATE_MICROS) {
                tallies.at(due).add(Count.LATE, 1);
            }
            requests.begin(queries.next(ledger.newest()), due);
            schedule.advance();
        }
    }

    private void sweep(long now) {
        long end = times.endMicros();
        balancer.sweep(now);
        long unsettledFrom = Math.min(Math.min(requests.sweep(now), nextDueMicros()), now);
        if (now >= times.firstMicros() && now < end) {
            chains.forEach(ReadChain::beginRoundIfIdle);
            tallies.at(now).sampleServing(balancer.serving(), balancer.targets().size());
        }
        tallies.closeBefore(Math.min(unsettledFrom, end));
        if (unsettledFrom >= end) {
            finished.complete(null);
        }
    }
}
