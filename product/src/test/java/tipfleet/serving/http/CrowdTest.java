package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.WatchedLedger.account;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.query.AccountSet;

/** Runs crowds against a scripted replica, which takes two turns for each block. A position counts those halves. */
class CrowdTest implements Backend {
    private record Item(Address from, Address to) {
        String json() {
            return "{\"from\":\"" + from + "\",\"to\":\"" + to + "\"}";
        }

        boolean isOf(Set<Address> accounts) {
            return accounts.contains(from) || accounts.contains(to);
        }
    }

    private record Asked(Call call, Recipient recipient) {}

    private final EmbeddedChannel loop = new EmbeddedChannel();
    private final Crowds crowds = new Crowds(this, loop.eventLoop());
    private final List<List<Item>> halves = new ArrayList<>();
    private final List<Asked> asked = new ArrayList<>();
    private final List<Stream> streams = new ArrayList<>();
    private int turnsGiven;

    CrowdTest() {
        loop.freezeTime();
    }

    static IntStream seeds() {
        return IntStream.range(0, 25);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyStreamGetsEachOfItsItemsAndEachIdOnceThroughJoinsSlowReadersAndRefusals(int seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 3_000; step++) {
            Stream some = streams.isEmpty() ? null : streams.get(random.nextInt(streams.size()));
            int choice = random.nextInt(100);
            if (some == null || choice < 5) {
                open(random.ints(1 + random.nextInt(6), 0, 400), random.nextInt(3));
            } else if (choice < 6) {
                addBlock(random, random.nextInt(6) == 0 ? 300 : 5, 400);
            } else if (choice < 12) {
                some.setSlow(!some.slow);
            } else if (choice < 30) {
                some.wake();
            } else if (choice < 31 && !asked.isEmpty()) {
                asked.removeFirst().recipient().refused(Refusals.NO_REPLICA);
            } else if (choice < 65 && !asked.isEmpty()) {
                reply(asked.remove(random.nextInt(asked.size())));
            } else {
                runRound();
            }
        }

        streams.forEach(stream -> stream.setSlow(false));
        confirmAll();
        confirmAll();

        for (Stream stream : streams) {
            if (stream.ended) {
                assertThat(stream.expected()).startsWith(stream.heard());
            } else {
                assertThat(stream.heard()).isEqualTo(stream.expected());
            }
        }
    }

    @Test
    void aTipWakesOnlyTheStreamsThatItPaysAndAFewMoreAndTheRestHearAtTheirNextConfirmation() {
        IntStream.range(0, 2_000).forEach(number -> open(IntStream.of(1_999 - number), 0));
        confirmAll();
        turnsGiven = 0;

        addBlock(new Random(1), 5, 1_000);
        settle(_ -> {});

        List<Stream> paid = streams.stream()
                .filter(stream -> stream.expected().contains("payments"))
                .toList();
        assertThat(paid).hasSize(20).allMatch(stream -> stream.heard().contains("]}}\nid: 1\n\n"));
        assertThat(turnsGiven).isLessThan(200);
        confirmAll();
        assertThat(streams).allMatch(stream -> stream.heard().equals(stream.expected()));
    }

    @Test
    void theLoopLooksAtItsSocketsBetweenAFewWrites() {
        IntStream.range(0, 500).forEach(_ -> open(IntStream.of(0), 0));
        confirmAll();
        List<Integer> rounds = new ArrayList<>();

        addBlock(new Random(1), 1, 1);
        settle(rounds::add);

        assertThat(rounds).allMatch(turns -> turns <= 32);
        assertThat(streams).allMatch(stream -> stream.heard().equals(stream.expected()));
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        asked.add(new Asked(call, recipient));
    }

    @Override
    public boolean ready() {
        return true;
    }

    private void reply(Asked ask) {
        AccountSet named = ((Route.Stream) ask.call().route()).accounts();
        int half = Integer.parseInt(ask.call().position());
        String text = ": confirmed\n\n\n=" + half;
        if (half < halves.size()) {
            int height = half / 2 + 1;
            text = named.equals(AccountSet.NONE)
                    ? "NEAR"
                    : "<{[\n" + items(halves.get(half), new HashSet<>(named.listed()), "", "\n")
                            + (half % 2 == 0 ? "" : ">" + height + "\n: searched\nid: " + height + "\n\n")
                            + (half + 1 < halves.size() ? "\n+" : "\n=") + (half + 1);
        }
        if (ask.recipient().isWaiting()) {
            ask.recipient().answered(null, new Answer(Status.OK, US_ASCII.encode(text)));
        }
    }

    private static String items(List<Item> all, Set<Address> accounts, String before, String after) {
        return all.stream()
                .filter(item -> item.isOf(accounts))
                .map(item -> before + item.json() + after)
                .collect(Collectors.joining());
    }

    private void open(IntStream accounts, int blocksBehind) {
        streams.add(new Stream(
                accounts.mapToObj(number -> account(number)).collect(Collectors.toSet()),
                Math.max(0, halves.size() - 2 * blocksBehind)));
        streams.getLast().wake();
    }

    private void addBlock(Random random, int itemsInHalf, int accounts) {
        for (int half = 0; half < 2; half++) {
            halves.add(IntStream.range(0, itemsInHalf)
                    .mapToObj(_ -> new Item(account(random.nextInt(accounts)), account(random.nextInt(accounts))))
                    .toList());
        }
        streams.forEach(stream -> stream.watch.tipChanged());
    }

    private void confirmAll() {
        settle(_ -> {});
        streams.forEach(Stream::wake);
        settle(_ -> {});
    }

    /** Tells how many turns each round of the loop gave. */
    private void settle(Consumer<Integer> turnsInRound) {
        do {
            int before = turnsGiven;
            if (!asked.isEmpty()) {
                reply(asked.removeFirst());
            }
            runRound();
            turnsInRound.accept(turnsGiven - before);
        } while (loop.runScheduledPendingTasks() >= 0 || loop.hasPendingTasks() || !asked.isEmpty());
    }

    private void runRound() {
        loop.advanceTimeBy(1, TimeUnit.NANOSECONDS);
        loop.runPendingTasks();
    }

    /** Asks for turns as a connection does: one at a time, and only while its client reads. */
    private final class Stream implements Recipient {
        final Set<Address> accounts;
        final int firstHalf;
        final Watch watch;
        final StringBuilder sent = new StringBuilder();
        boolean slow;
        boolean due;
        boolean waiting;
        boolean ended;

        Stream(Set<Address> accounts, int firstHalf) {
            this.accounts = accounts;
            this.firstHalf = firstHalf;
            watch = new Watch(AccountSet.of(accounts), Integer.toString(firstHalf), this::wake);
        }

        void wake() {
            due = true;
            setSlow(slow);
        }

        void setSlow(boolean isSlow) {
            slow = isSlow;
            if (due && !slow && !waiting && !ended) {
                due = false;
                waiting = true;
                var route = new Route.Stream(false, null, watch.accounts);
                var call =
                        new Call(route, "", "", Bytes.EMPTY, InetAddress.getLoopbackAddress(), CallDeadline.fromNow());
                crowds.answer(watch, new Watch.Request(call, this));
            }
        }

        String heard() {
            return sent.toString().replace(": confirmed\n\n", "");
        }

        String expected() {
            StringBuilder all = new StringBuilder();
            for (int half = firstHalf; half < halves.size(); half += 2) {
                String own =
                        items(halves.get(half), accounts, ",", "") + items(halves.get(half + 1), accounts, ",", "");
                String id = "id: " + (half / 2 + 1) + "\n\n";
                if (!own.isEmpty()) {
                    all.append("event: payments\ndata: {[" + own.substring(1) + "]}}\n" + id);
                }
                all.append(": searched\n").append(id);
            }
            return all.toString();
        }

        @Override
        public boolean isWaiting() {
            return waiting;
        }

        @Override
        public void answered(TipName tip, Answer answer) {
            assertThat(waiting).isTrue();
            Turn turn = Turn.of(answer);
            sent.append(US_ASCII.decode(turn.bytes()));
            turnsGiven++;
            waiting = false;
            due |= turn.behind();
            setSlow(slow);
        }

        @Override
        public void refused(Refused refused) {
            ended = true;
            watch.close();
        }
    }
}
