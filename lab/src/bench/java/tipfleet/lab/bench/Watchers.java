package tipfleet.lab.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Address;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.api.WatchedLedger;
import tipfleet.serving.http.Wire;
import tools.jackson.databind.JsonNode;

/**
 * How soon streams that each watch their own accounts hear of a tip through a gateway, and what a post of accounts takes. Give it the
 * number of streams (0 for the posts), the accounts of each, and the folder of a fleet from {@code up} with a synthetic ledger. One account of
 * each stream was paid in a recent block, and its others are idle. A tip's time is when a plain stream at a replica or the gateway first names it.
 */
final class Watchers {
    private static final Duration WARM_UP = Duration.ofSeconds(5);
    private static final long MEASURED_MILLIS = 24_000;
    private static final int POSTS = 9;
    private static final int CONNECTIONS_IN_A_ROW = 12;
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    /** One tip, as the streams heard of it. */
    private static final class Heard {
        final long firstNanos = System.nanoTime();
        int number;
        long lastNanos;
        long lastPaidNanos = firstNanos;
        int streams;
        int events;
    }

    private static final class Client {
        boolean watches;
        boolean inPayments;
        String rest = "";
        int tipsHeard;
        String refusal = "closed";
    }

    private final Selector selector = Selector.open();
    private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    private final Map<String, Heard> tips = new HashMap<>();
    private final List<Heard> inOrder = new ArrayList<>();
    private final Map<String, Integer> ended = new TreeMap<>();

    private Watchers() throws IOException {}

    public static void main(String[] args) throws Exception {
        JsonNode fleet = Mappers.JSON.readTree(Path.of(args[2], "fleet.json"));
        URI gateway = RouteCosts.url(RouteCosts.node(fleet, "gateway"));
        int streams = Integer.parseInt(args[0]);
        Thread.sleep(WARM_UP);
        String whole = send(HttpRequest.newBuilder(gateway.resolve("/v1/blocks/latest/payments")));
        List<Address> paid = new ArrayList<>(Mappers.JSON.readTree(whole).findValuesAsString("to").stream()
                .distinct()
                .map(Address::parse)
                .toList());
        Random random = new Random(1);
        Collections.shuffle(paid, random);
        if (streams == 0) {
            timePosts(gateway, paid);
            return;
        }
        Watchers all = new Watchers();
        all.open(RouteCosts.url(RouteCosts.node(fleet, "replica")), "", 0);
        all.open(gateway, "", 0);
        for (int i = 0; i < streams; i++) {
            Stream<Address> idle = Stream.generate(() -> new Address(random.nextLong(), random.nextLong(), 0));
            List<Address> accounts = Stream.concat(Stream.of(paid.get(i % paid.size())), idle)
                    .limit(Integer.parseInt(args[1]))
                    .toList();
            all.open(gateway, WatchedLedger.query(accounts), i);
            if (i % CONNECTIONS_IN_A_ROW == 0) {
                all.listen(10);
            }
        }
        all.listen(5_000);
        int first = all.inOrder.size();
        System.out.println("listening");
        all.listen(MEASURED_MILLIS);
        int end = all.inOrder.size();
        all.listen(3_000);
        all.report(streams, all.inOrder.subList(first, end));
    }

    private static void timePosts(URI gateway, List<Address> paid) throws Exception {
        for (int count : List.of(1, 100, 10_000, 0)) {
            List<Long> micros = new ArrayList<>();
            int bytes = 0;
            for (int i = 0; i < POSTS; i++) {
                Collections.rotate(paid, count);
                HttpRequest.Builder request = HttpRequest.newBuilder(gateway.resolve("/v1/blocks/latest/payments"));
                if (count > 0) {
                    request.POST(HttpRequest.BodyPublishers.ofString(WatchedLedger.body(paid.subList(0, count))));
                }
                long startNanos = System.nanoTime();
                bytes = send(request).length();
                micros.add((System.nanoTime() - startNanos) / 1_000);
            }
            Collections.sort(micros);
            System.out.printf(
                    "%s: median %,d us, at most %,d; %,d bytes%n",
                    count > 0 ? "POST of " + count : "GET", micros.get(POSTS / 2), micros.getLast(), bytes);
        }
    }

    private static String send(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException(response.body());
        }
        return response.body();
    }

    private void open(URI server, String query, int number) throws IOException {
        SocketChannel channel = SocketChannel.open().bind(new InetSocketAddress("127.0.0." + (2 + number % 200), 0));
        channel.connect(new InetSocketAddress(server.getHost(), server.getPort()));
        channel.write(ISO_8859_1.encode(Wire.request("GET", "/v1/stream?" + query)));
        Client client = new Client();
        client.watches = !query.isEmpty();
        channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, client);
    }

    private void listen(long millis) throws IOException {
        for (long end = System.nanoTime() + millis * 1_000_000; System.nanoTime() < end; ) {
            selector.select(5);
            for (SelectionKey key : selector.selectedKeys()) {
                read(key, (Client) key.attachment());
            }
            selector.selectedKeys().clear();
        }
    }

    private void read(SelectionKey key, Client client) throws IOException {
        int bytes = ((SocketChannel) key.channel()).read(buffer.clear());
        if (bytes < 0) {
            ended.merge(client.refusal, 1, Integer::sum);
            key.channel().close();
            return;
        }
        String[] lines = (client.rest + ISO_8859_1.decode(buffer.flip())).split("\n", -1);
        client.rest = lines[lines.length - 1];
        for (String line : List.of(lines).subList(0, lines.length - 1)) {
            if (line.startsWith("event: ")) {
                client.inPayments = line.equals("event: payments");
            } else if (line.contains("\"error\"")) {
                client.refusal = line;
            } else if (line.startsWith("id: ")) {
                Heard tip = tips.computeIfAbsent(line, _ -> newTip());
                // One turn may take a stream past several tips.
                for (; client.watches && client.tipsHeard <= tip.number; client.tipsHeard++) {
                    inOrder.get(client.tipsHeard).lastNanos = System.nanoTime();
                    inOrder.get(client.tipsHeard).streams++;
                }
                if (client.inPayments) {
                    tip.events++;
                    tip.lastPaidNanos = System.nanoTime();
                }
                client.inPayments = false;
            }
        }
    }

    private Heard newTip() {
        Heard tip = new Heard();
        tip.number = inOrder.size();
        inOrder.add(tip);
        return tip;
    }

    private void report(int streams, List<Heard> measured) {
        List<Heard> whole =
                measured.stream().filter(tip -> tip.streams == streams).toList();
        System.out.printf(
                "%d of %d tips reached all; streams ended: %s; %.0f had payments at a tip; the last of them heard after (ms): %s;"
                        + " the last of the others had the id after: %s%n",
                whole.size(),
                measured.size(),
                ended,
                whole.stream().mapToInt(tip -> tip.events).average().orElse(0),
                millisUntil(whole, tip -> tip.lastPaidNanos),
                millisUntil(whole, tip -> tip.lastNanos));
    }

    private static List<Long> millisUntil(List<Heard> tips, ToLongFunction<Heard> nanos) {
        return tips.stream()
                .map(tip -> (nanos.applyAsLong(tip) - tip.firstNanos) / 1_000_000)
                .sorted()
                .toList();
    }
}
