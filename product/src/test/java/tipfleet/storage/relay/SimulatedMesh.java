package tipfleet.storage.relay;

import static tipfleet.storage.relay.SpreadSimulation.CHUNKS;
import static tipfleet.storage.relay.SpreadSimulation.CHUNK_BYTES;
import static tipfleet.storage.relay.SpreadSimulation.FEED;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.mesh.Topology;

/** The product's topology, scheduler and offers, on a simulated network. */
final class SimulatedMesh {
    private final SpreadSimulation fleet;
    private final SimulatedNetwork network;
    private final List<ChunkScheduler<Integer, Integer>> schedulers = new ArrayList<>();
    private final List<List<Offers<Integer>>> offersByNodeAndBlock = new ArrayList<>();
    private final Set<Offers<Integer>> announcementsDue = new HashSet<>();
    private final Map<Offers<Integer>, Long> nextAnnouncementNanos = new HashMap<>();

    static SpreadSimulation.Scheme scheme(int rings, int feedSinks, boolean rationed) {
        return fleet -> new SimulatedMesh(fleet).start(rings, feedSinks, rationed);
    }

    private SimulatedMesh(SpreadSimulation fleet) {
        this.fleet = fleet;
        network = fleet.network;
    }

    private int start(int rings, int feedSinks, boolean rationed) {
        int nodes = fleet.scenario.replicas() + 1;
        Endpoint unused = new Endpoint("simulated", 1);
        List<Peer> peers = IntStream.range(0, nodes)
                .mapToObj(node -> new Peer("replica-" + node, unused, unused))
                .toList();
        Map<String, Integer> numbers = IntStream.range(0, nodes)
                .boxed()
                .collect(Collectors.toMap(n -> peers.get(n).id(), Function.identity()));
        IntStream.range(0, nodes).forEach(this::addNode);
        for (Offers<Integer> block : offersByNodeAndBlock.get(FEED)) {
            block.hold(0, CHUNKS);
            if (rationed) {
                block.startRationing();
            }
        }
        Map<String, Sources> plan =
                Topology.plan(peers.subList(0, 1), peers.subList(1, nodes), numbers.keySet(), rings, feedSinks);
        plan.forEach((id, sources) -> sources.relays().stream()
                .flatMap(source -> offersByNodeAndBlock.get(numbers.get(source.id())).stream())
                .forEach(block -> block.join(numbers.get(id))));
        IntStream.range(0, fleet.scenario.blocks()).forEach(block -> announce(FEED, block));
        return IntStream.range(1, nodes)
                .filter(node -> plan.get(peers.get(node).id()).relays().contains(peers.get(FEED)))
                .findFirst()
                .orElseThrow();
    }

    private void addNode(int node) {
        schedulers.add(new ChunkScheduler<>(fleet.random.split()));
        offersByNodeAndBlock.add(new ArrayList<>());
        for (int block = 0; block < fleet.scenario.blocks(); block++) {
            schedulers.get(node).want(block, CHUNKS, Urgency.LIVE);
            offersByNodeAndBlock.get(node).add(new Offers<>());
        }
        tick(node);
    }

    private void tick(int node) {
        if (!fleet.isDone(node)) {
            network.after(Downloads.TICK.toNanos(), node, () -> {
                request(node);
                tick(node);
            });
        }
    }

    private Offers<Integer> offers(int node, int block) {
        return offersByNodeAndBlock.get(node).get(block);
    }

    private void announce(int source, int block) {
        Offers<Integer> offers = offers(source, block);
        if (announcementsDue.add(offers)) {
            long waitNanos = nextAnnouncementNanos.getOrDefault(offers, 0L) - network.nowNanos();
            network.after(Math.max(0, waitNanos), source, () -> {
                announcementsDue.remove(offers);
                nextAnnouncementNanos.put(offers, network.nowNanos() + Uploads.ANNOUNCE_GAP.toNanos());
                announceNow(source, block);
            });
        }
    }

    private void announceNow(int source, int block) {
        offers(source, block)
                .announce((sink, chunks) -> network.send(source, sink, 0, () -> {
                    schedulers.get(sink).offered(source, block, chunks);
                    request(sink);
                }));
    }

    private void request(int sink) {
        for (ChunkScheduler.Request<Integer, Integer> request :
                schedulers.get(sink).plan(network.nowNanos())) {
            int source = request.source();
            network.tell(sink, source, () -> {
                BitSet riders = new BitSet();
                offers(source, request.block()).requested(sink);
                offers(source, request.block()).announceTo(sink, riders::or);
                network.send(source, sink, CHUNK_BYTES, () -> {
                    schedulers.get(sink).offered(source, request.block(), riders);
                    receive(sink, request);
                });
                announce(source, request.block());
            });
        }
    }

    private void receive(int node, ChunkScheduler.Request<Integer, Integer> request) {
        ChunkScheduler<Integer, Integer> scheduler = schedulers.get(node);
        scheduler.answered(request.source(), request.block(), request.chunk(), true, network.nowNanos());
        if (fleet.store(node, request.block(), request.chunk())) {
            scheduler.held(request.block(), request.chunk());
            offers(node, request.block()).hold(request.chunk(), request.chunk() + 1);
            announce(node, request.block());
        }
        request(node);
    }
}
