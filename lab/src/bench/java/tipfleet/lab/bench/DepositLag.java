package tipfleet.lab.bench;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.Stream;
import tipfleet.lab.fleet.DelayProxy;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Address;
import tipfleet.runtime.net.Mappers;
import tools.jackson.databind.JsonNode;

/**
 * Whether the manual's deposit watcher keeps up, with a million addresses and a round trip of 20 ms. Run it in the checkout, with
 * lab/src/test/wallets built, and give it the folder of a fleet from {@code up}. The watcher starts ten blocks behind.
 */
final class DepositLag {
    private static final int ADDRESSES = 1_000_000;
    private static final int PAID_ADDRESSES = 10_000;
    private static final long ONE_WAY_MILLIS = 10;
    private static final int START_BEHIND = 10;
    private static final int SECONDS = 60;
    private static final Duration WARM_UP = Duration.ofSeconds(30);

    private DepositLag() {}

    public static void main(String[] args) throws Exception {
        URI gateway = RouteCosts.url(RouteCosts.node(Mappers.JSON.readTree(Path.of(args[0], "fleet.json")), "gateway"));
        Thread.sleep(WARM_UP);
        String start = "/v1/blocks/" + (get(gateway, "/v1/tip").get("height").longValue() - START_BEHIND);
        Path books = Path.of(args[0], "books.json");
        Files.writeString(
                books,
                "{'checkpoint':%s,'pending':[],'credited':[],'creditedTo':-1,'undone':0}"
                        .replace('\'', '"')
                        .formatted(get(gateway, start)));
        Stream<String> paid =
                get(gateway, start + "/payments").findValuesAsString("to").stream()
                        .distinct()
                        .toList()
                        .reversed()
                        .stream()
                        .limit(PAID_ADDRESSES);
        Stream<String> others = new Random(1).longs().mapToObj(bits -> new Address(bits, bits, 0).toString());
        Path addresses = Files.write(
                Path.of(args[0], "addresses"),
                Stream.concat(paid, others).limit(ADDRESSES).toList());

        try (DelayProxy far = new DelayProxy(
                new Endpoint(gateway.getHost(), gateway.getPort()), () -> ONE_WAY_MILLIS, () -> ONE_WAY_MILLIS)) {
            Process watcher = new ProcessBuilder(
                            "node",
                            "lab/src/test/wallets/target/deposits.js",
                            "http://127.0.0.1:" + far.endpoint.port(),
                            addresses.toString(),
                            books.toString())
                    .inheritIO()
                    .start();
            try {
                System.out.print("Blocks behind the tip, each second:");
                for (int second = 0; second < SECONDS; second++) {
                    Thread.sleep(1_000);
                    long handled = Mappers.JSON
                            .readTree(books)
                            .at("/checkpoint/height")
                            .longValue();
                    System.out.print(
                            " " + (get(gateway, "/v1/tip").get("height").longValue() - handled));
                }
            } finally {
                watcher.destroy();
            }
        }
        JsonNode found = Mappers.JSON.readTree(books);
        System.out.printf(
                "%n%,d deposits%n",
                found.get("pending").size() + found.get("credited").size());
    }

    private static JsonNode get(URI gateway, String path) throws IOException {
        try (InputStream body = gateway.resolve(path).toURL().openStream()) {
            return Mappers.JSON.readTree(body).get("data");
        }
    }
}
