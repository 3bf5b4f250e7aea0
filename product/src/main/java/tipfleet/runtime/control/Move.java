package tipfleet.runtime.control;

import java.util.List;
import java.util.Objects;
import tipfleet.protocol.chain.Endpoint;

/**
 * An operator has given a coordinator's seat to the node at another address. It overrides the settings.
 *
 * @param generation orders the seat's moves; the highest wins
 * @param former the addresses that the seat has had. Releases before 0.6.0 noted none
 */
public record Move(String seat, long generation, Endpoint endpoint, List<Endpoint> former) {
    public Move {
        Objects.requireNonNull(seat);
        Objects.requireNonNull(endpoint);
        former = former == null ? List.of() : List.copyOf(former);
    }

    /** Two operators may pick the same generation; every node must then prefer the same move. */
    public boolean supersedes(Move other) {
        return generation != other.generation
                ? generation > other.generation
                : endpoint.toString().compareTo(other.endpoint.toString()) > 0;
    }
}
