package tipfleet.protocol.poll;

import org.jspecify.annotations.Nullable;

/** A front's question to a coordinator node: "which tip have you started?" */
public record Poll(long number, @Nullable LeaseRequest lease) {
    /**
     * "And name no other tip until I have given this one up, or you have counted my lease out."
     *
     * @param sentAt on the front's clock
     * @param givenUp the {@link TipId#rank} up to which the front will never use a lease again
     */
    public record LeaseRequest(long machine, long sentAt, long givenUp) {}
}
