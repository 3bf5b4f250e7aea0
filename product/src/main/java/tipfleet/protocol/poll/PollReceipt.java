package tipfleet.protocol.poll;

import org.jspecify.annotations.Nullable;

/**
 * The part of a node's reply that is new each time.
 *
 * @param reading of the node's clock, after the poll arrived
 * @param leaseFrom the poll's {@link Poll.LeaseRequest#sentAt}, if the node grants a lease on the tip that it names
 */
public record PollReceipt(long poll, long reading, @Nullable Long leaseFrom) {}
