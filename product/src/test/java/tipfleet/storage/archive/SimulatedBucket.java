package tipfleet.storage.archive;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A bucket with a large store's habits, and processes that read it by a {@link ReadSchedule} each, on one thread in simulated time. */
final class SimulatedBucket {
    static final long MILLI = 1_000_000;
    static final long SECOND = 1000 * MILLI;

    /** With a median of 25 ms, the p99 is 100. */
    static final double REAL_SPREAD = Math.log(4) / 2.326;

    private static final ReadOutcome ANSWERED = new ReadOutcome.Answered(Optional.of(new byte[0]));
    private static final ReadOutcome SLOW_DOWN =
            new ReadOutcome.Failed(new ArchiveBusyException("SlowDown"), Setback.THROTTLED);
    private static final ReadOutcome BAD_GATEWAY =
            new ReadOutcome.Failed(new ArchiveAwayException("502"), Setback.PASSING);

    long now;
    long medianNanos = 25 * MILLI;
    double spread = REAL_SPREAD;
    double mostPerSecond = Double.MAX_VALUE;

    /** Beyond this rate it throttles nothing, and only gets slower. */
    double servedPerSecond = Double.MAX_VALUE;

    double strayThrottles;
    double strayErrors;

    /** The share of requests that take 5 s. */
    double stalls;

    /** The share of requests that meet a host which stands still, for up to 300 ms. */
    double hiccups;

    /** If there are any, a request goes to the one with the fewest under way. */
    final List<Host> addresses = new ArrayList<>();

    long requests;
    int underWay;

    private record Event(long nanos, long number, Runnable action) {}

    private final SplittableRandom random;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::number));
    private long planned;
    private double allowance = Double.MAX_VALUE;
    private long filledNanos;
    private long busyUntilNanos;

    SimulatedBucket(long seed) {
        random = new SplittableRandom(seed);
    }

    /** A processor that takes its work in order, and loses a share of its time in pauses of random length. */
    final class Host {
        long workNanos;
        private double lostShare;
        private long meanPauseNanos;
        private int underWay;
        private long freeNanos;
        private long runsUntilNanos;

        void loseTime(double share, long pauseNanos) {
            lostShare = share;
            meanPauseNanos = pauseNanos;
            runsUntilNanos = now;
        }

        void work(Runnable action) {
            if (lostShare == 0 && workNanos == 0) {
                action.run();
                return;
            }
            freeNanos = Math.max(now, freeNanos);
            while (lostShare > 0 && runsUntilNanos < freeNanos) {
                long resumesNanos = runsUntilNanos + (long) (random.nextExponential() * meanPauseNanos);
                freeNanos = Math.max(freeNanos, resumesNanos);
                runsUntilNanos =
                        resumesNanos + (long) (random.nextExponential() * meanPauseNanos * (1 / lostShare - 1));
            }
            freeNanos += workNanos;
            after(freeNanos - now, action);
        }
    }

    /** Calls that arrive at random, at a rate that may change. Each makes rounds of reads side by side. Single reads share the deadline of their call. */
    final class Load {
        double perSecond;
        long failed;
        final List<Long> answeredNanos = new ArrayList<>();

        /** A call that fails is made again elsewhere, as a gateway does, until it has had so many tries. */
        Load(List<Node> nodes, InetAddress client, double perSecond, int tries, Integer... rounds) {
            this.perSecond = perSecond;
            arrive(() -> call(nodes, client, List.of(rounds), tries, now));
        }

        double failedShare() {
            return (double) failed / (failed + answeredNanos.size());
        }

        long p99Millis() {
            return answeredNanos.stream().sorted().toList().get(answeredNanos.size() * 99 / 100) / MILLI;
        }

        void resetCounts() {
            failed = 0;
            answeredNanos.clear();
        }

        private void arrive(Runnable call) {
            after((long) (random.nextExponential() / perSecond * SECOND), () -> {
                call.run();
                arrive(call);
            });
        }

        private void call(List<Node> nodes, InetAddress client, List<Integer> rounds, int tries, long beganNanos) {
            Node node = nodes.get(random.nextInt(nodes.size()));
            long deadline = now + node.patienceNanos;
            CompletableFuture<?> call = CompletableFuture.completedFuture(true);
            for (int reads : rounds) {
                call = reads == 1
                        ? call.thenCompose(_ -> node.read(client, deadline))
                        : call.thenCompose(_ -> node.readAll(client, reads));
            }
            var _ = call.whenComplete((_, failure) -> {
                if (failure == null) {
                    answeredNanos.add(now - beganNanos);
                } else if (tries > 1) {
                    call(nodes, client, rounds, tries - 1, beganNanos);
                } else {
                    failed++;
                }
            });
        }
    }

    /** Wallets that send a call again elsewhere, after each 250 ms with no answer and after each refusal, for 5 s. It makes two reads in turn. */
    final class Wallets {
        double perSecond;
        long failed;
        final List<Long> answeredNanos = new ArrayList<>();
        private final List<Node> nodes;
        private final InetAddress address;

        Wallets(List<Node> nodes, InetAddress address, double perSecond) {
            this.nodes = nodes;
            this.address = address;
            this.perSecond = perSecond;
            arrive();
        }

        private void arrive() {
            after((long) (random.nextExponential() / perSecond * SECOND), () -> {
                long beganNanos = now;
                CompletableFuture<Boolean> request = new CompletableFuture<>();
                var _ = request.thenAccept(answered -> {
                    failed += answered ? 0 : 1;
                    if (answered) {
                        answeredNanos.add(now - beganNanos);
                    }
                });
                after(5 * SECOND, () -> request.complete(false));
                send(request);
                arrive();
            });
        }

        private void send(CompletableFuture<Boolean> request) {
            if (request.isDone()) {
                return;
            }
            Node node = nodes.get(random.nextInt(nodes.size()));
            long deadline = now + node.patienceNanos;
            CompletableFuture<Boolean> again = new CompletableFuture<>();
            var _ = again.thenRun(() -> send(request));
            after(250 * MILLI, () -> again.complete(true));
            var _ = node.read(address, deadline)
                    .thenCompose(_ -> node.read(address, deadline))
                    .whenComplete((_, failure) -> {
                        if (failure == null) {
                            request.complete(true);
                        } else {
                            after(100 * MILLI, () -> again.complete(true));
                        }
                    });
        }
    }

    /** One process. */
    final class Node {
        long patienceNanos = 850 * MILLI;
        final Host host = new Host();
        long failedChores;
        long longestChoreNanos;
        private final ReadSchedule schedule = new ReadSchedule("simulated", true, random, this::attempt);
        private long tickNanos = Long.MAX_VALUE;

        CompletableFuture<Optional<byte[]>> read(InetAddress client) {
            return read(client, now + patienceNanos);
        }

        CompletableFuture<Optional<byte[]>> read(InetAddress client, long deadline) {
            CompletableFuture<Optional<byte[]>> result = new CompletableFuture<>();
            after(0, () -> run(() -> schedule.ask(new RangeRead("k", 0, 8192, client, 0), result, deadline, now)));
            return result;
        }

        /** It fails as soon as one read has, and cancels the rest. */
        CompletableFuture<?> readAll(InetAddress client, int count) {
            var reads = Stream.generate(() -> read(client)).limit(count).toList();
            CompletableFuture<?> all = CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new));
            reads.forEach(read -> read.exceptionally(failure -> {
                if (all.completeExceptionally(failure)) {
                    reads.forEach(other -> other.cancel(false));
                }
                return Optional.empty();
            }));
            return all;
        }

        /** Makes a request that is no query's in each period, and repeats it as {@link S3Requests} does. */
        void keepMakingChores(long periodNanos) {
            chore(1, now);
            after(periodNanos, () -> keepMakingChores(periodNanos));
        }

        private void chore(int attempt, long beganNanos) {
            request(outcome -> {
                if (!(outcome instanceof ReadOutcome.Failed failed)) {
                    longestChoreNanos = Math.max(longestChoreNanos, now - beganNanos);
                } else if (failed.setback().allowsAnother(attempt)) {
                    Setback setback = failed.setback();
                    run(() -> schedule.choreSetBack(setback, now));
                    after(setback.pauseNanos(attempt, random), () -> chore(attempt + 1, beganNanos));
                } else {
                    failedChores++;
                }
            });
        }

        private void attempt(ReadSchedule.Attempt attempt) {
            request(outcome -> run(() -> schedule.ended(attempt, outcome, now)));
        }

        private void run(Runnable event) {
            host.work(() -> {
                event.run();
                setTimer();
            });
        }

        private void setTimer() {
            long due = schedule.nextDeadlineNanos();
            if (due < tickNanos) {
                tickNanos = due;
                after(Math.max(0, due - now), () -> {
                    if (tickNanos == due) {
                        tickNanos = Long.MAX_VALUE;
                        run(() -> schedule.tick(now));
                    }
                });
            }
        }
    }

    List<Node> nodes(int count) {
        return Stream.generate(Node::new).limit(count).toList();
    }

    void runFor(long nanos) {
        long end = now + nanos;
        while (!events.isEmpty() && events.peek().nanos() <= end) {
            Event next = events.poll();
            now = next.nanos();
            next.action().run();
        }
        now = end;
    }

    /** Runs for so long, with the counts of the bucket and those loads at zero first. */
    void measure(long nanos, Load... loads) {
        requests = 0;
        Stream.of(loads).forEach(Load::resetCounts);
        runFor(nanos);
    }

    private void after(long nanos, Runnable action) {
        events.add(new Event(now + nanos, planned++, action));
    }

    private void request(Consumer<ReadOutcome> ended) {
        requests++;
        underWay++;
        allowance = Math.min(mostPerSecond / 4, allowance + mostPerSecond * ((now - filledNanos) / 1e9));
        filledNanos = now;
        boolean refused = allowance < 1 || random.nextDouble() < strayThrottles;
        allowance -= refused ? 0 : 1;
        ReadOutcome outcome = refused ? SLOW_DOWN : random.nextDouble() < strayErrors ? BAD_GATEWAY : ANSWERED;
        long wait = random.nextDouble() < stalls
                ? 5 * SECOND
                : (long) (medianNanos * Math.exp(spread * random.nextGaussian()));
        wait += hiccups > 0 && random.nextDouble() < hiccups ? random.nextLong(300 * MILLI) : 0;
        busyUntilNanos = Math.max(now, busyUntilNanos) + (long) (SECOND / servedPerSecond);
        Host address = addresses.stream()
                .min(Comparator.comparingInt(each -> each.underWay))
                .orElseGet(Host::new);
        address.underWay++;
        after(
                refused ? wait / 2 : busyUntilNanos - now + wait,
                () -> address.work(() -> {
                    address.underWay--;
                    underWay--;
                    ended.accept(outcome);
                }));
    }
}
