/**
 * A coordinator node: the protocol's pure leader, joined to the replicated log, to links from replicas and the feed,
 * and to an admin API with a status page. {@link tipfleet.coordinator.node.CoordinatorNode} wires it together.
 */
package tipfleet.coordinator.node;
