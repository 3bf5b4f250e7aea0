package tipfleet.protocol.leader;

import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;

/** The nodes that can pass blocks on, the ids of the replicas among them that serve, and each replica's query port. */
public record LivePeers(List<Peer> feeds, List<Peer> replicas, Set<String> serving, Map<String, Endpoint> queryPorts) {}
