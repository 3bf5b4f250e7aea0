package tipfleet.lab.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.http.Wire;
import tipfleet.serving.websocket.ClientFrames;
import tools.jackson.databind.JsonNode;

/**
 * How soon many subscribers hear of a new tip through a gateway, and what that costs it and its replica. Give it their number, and
 * the folders of fleets from {@code up --ledger none --replicas 1}. Each subscriber takes a file descriptor here and at the gateway.
 */
final class Subscribers {
    private static final int WARM_UP_TIPS = 3;
    private static final int TIPS = 5;
    private static final Duration REST = Duration.ofSeconds(1);

    private enum Kind {
        STREAM,
        HEADS,
        ONE_FILTER,
        OWN_FILTERS
    }

    private final MainnetLikeBlocks blocks = new MainnetLikeBlocks();
    private final JsonNode fleet;
    private final RouteCosts.Server gateway;
    private Block tip = blocks.child(1, new Hash(0, 0, 0, 0));

    private Subscribers(JsonNode fleet) throws Exception {
        this.fleet = fleet;
        gateway = RouteCosts.Server.of(fleet, "gateway");
        RouteCosts.publish(fleet, List.of(tip));
        Thread.sleep(REST);
    }

    public static void main(String[] args) throws Exception {
        List<Subscribers> fleets = new ArrayList<>();
        for (String folder : List.of(args).subList(1, args.length)) {
            fleets.add(new Subscribers(Mappers.JSON.readTree(Path.of(folder, "fleet.json"))));
        }
        for (Kind kind : Kind.values()) {
            for (Subscribers each : fleets) {
                each.run(kind, Integer.parseInt(args[0]));
            }
        }
    }

    private void run(Kind kind, int count) throws Exception {
        try (Resources open = new Resources()) {
            List<Wire> clients = new ArrayList<>();
            while (clients.size() < count) {
                clients.add(open.add(new Wire(gateway.url().getPort(), "127.0.0." + (2 + clients.size() % 200))));
                subscribe(kind, clients.getLast(), new Address(0, 0, clients.size()));
            }
            LongSummaryStatistics waits = new LongSummaryStatistics();
            LongSummaryStatistics busy = new LongSummaryStatistics();
            LongSummaryStatistics quiet = new LongSummaryStatistics();
            for (int round = -WARM_UP_TIPS; round < TIPS; round++) {
                long before = gateway.cpuNanos();
                long millis = millisUntilAllHear(kind, clients);
                long after = gateway.cpuNanos();
                Thread.sleep(REST);
                if (round >= 0) {
                    waits.accept(millis);
                    busy.accept(after - before);
                    quiet.accept(gateway.cpuNanos() - after);
                }
            }
            System.out.printf(
                    "%s %-11s the last heard %.0f ms after the post (at most %d); %.0f ms of CPU, and %.0f in a quiet second%n",
                    gateway.url(),
                    kind,
                    waits.getAverage(),
                    waits.getMax(),
                    busy.getAverage() / 1e6,
                    quiet.getAverage() / 1e6);
        }
    }

    private static void subscribe(Kind kind, Wire client, Address own) throws IOException {
        if (kind == Kind.STREAM) {
            client.get("/v1/stream");
            client.event();
            return;
        }
        String params = kind == Kind.HEADS
                ? "'newHeads'"
                : "'logs',{'address':['%s','%s']}"
                        .formatted(MainnetLikeBlocks.TOKEN, kind == Kind.ONE_FILTER ? MainnetLikeBlocks.TOKEN : own);
        client.get("/rpc", Wire.webSocketHeaders());
        ClientFrames.nextPayload(
                client.send(ClientFrames.frame(ClientFrames.TEXT, RouteCosts.call("eth_subscribe", params))));
    }

    private long millisUntilAllHear(Kind kind, List<Wire> clients) throws Exception {
        tip = blocks.child(tip.height() + 1, tip.hash());
        String hash = tip.hash().toString();
        long startNanos = System.nanoTime();
        RouteCosts.publish(fleet, List.of(tip));
        for (Wire client : clients) {
            String heard = kind == Kind.STREAM
                    ? client.event().get("id")
                    : new String(ClientFrames.nextPayload(client), ISO_8859_1);
            if (!heard.contains(hash)) {
                throw new IOException("a subscriber heard " + heard + " in place of " + tip.header());
            }
        }
        return (System.nanoTime() - startNanos) / 1_000_000;
    }
}
