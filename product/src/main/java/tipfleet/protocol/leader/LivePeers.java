package tipfleet.protocol.leader;

import java.util.List;
import java.util.Set;
import tipfleet.protocol.chain.Peer;

/** The nodes that can pass blocks on, and the ids of the replicas among them that serve. */
public record LivePeers(List<Peer> feeds, List<Peer> replicas, Set<String> serving) {}
