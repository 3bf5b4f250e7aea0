package tipfleet.runtime.control;

import java.util.Objects;
import tipfleet.protocol.chain.Endpoint;

/**
 * An operator has given a coordinator's seat to the node at another address. It overrides the settings.
 *
 * @param generation orders the seat's moves; the highest wins
 */
public record Move(String seat, long generation, Endpoint endpoint) {
    public Move {
        Objects.requireNonNull(seat);
        Objects.requireNonNull(endpoint);
    }

    /** Two operators may pick the same generation; every node must then prefer the same move. */
    public boolean supersedes(Move other) {
        return generation != other.generation
                ? generation > other.generation
                : endpoint.toString().compareTo(other.endpoint.toString()) > 0;
    }
}
