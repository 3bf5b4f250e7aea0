package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * An old host returns after a restore, with a move that leads to the lost site. Its peers are a restored node, and one that is restored,
 * empty or old. Any call to the archive may fail. The move must never pass for the restored fleet's, or be told to a front.
 *
 * <p>A node that takes part in a founding has been greeted by the restored node. One that has not cannot know of the restore.
 */
@SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
record MovesModel(Flaw flaw, List<Node> nodes) implements StateExplorer.State<MovesModel> {
    enum Flaw {
        NONE,
        /** A node's moves count as those of whatever log it has been given. */
        ORIGIN_FOLLOWS_LOG,
        /** An empty node passes on what it has heard as a newcomer does. */
        SECOND_HAND_UNNAMED,
        /** Without the archive, any node that takes part in a founding tells the fronts. */
        ANY_FOUNDING_TELLS
    }

    enum History {
        NONE,
        LOST,
        RESTORED
    }

    /**
     * @param origin the history that it names for its moves
     * @param warned a greeting has named the restore
     * @param tells its moves go to the fronts and the archive
     */
    record Node(History log, History origin, boolean hasLostMove, boolean warned, boolean tells) {
        static Node of(History log) {
            return new Node(log, log, log == History.LOST, false, false);
        }

        int bits() {
            return log.ordinal() << 5
                    | origin.ordinal() << 3
                    | (hasLostMove ? 4 : 0)
                    | (warned ? 2 : 0)
                    | (tells ? 1 : 0);
        }
    }

    MovesModel(Flaw flaw, History third) {
        this(flaw, List.of(Node.of(History.RESTORED), Node.of(History.LOST), Node.of(third)));
    }

    @Override
    public void steps(BiConsumer<String, MovesModel> next) {
        for (int n = 0; n < nodes.size(); n++) {
            Node own = nodes.get(n);
            for (int peer = 0; peer < nodes.size(); peer++) {
                if (peer != n) {
                    String step = "node " + peer + " greets node " + n;
                    next.accept(step + ", which asks the archive", with(n, greeted(own, nodes.get(peer), true)));
                    next.accept(step, with(n, greeted(own, nodes.get(peer), own.log() == History.RESTORED)));
                }
            }
            History origin =
                    own.origin() == History.LOST && flaw != Flaw.ORIGIN_FOLLOWS_LOG ? History.LOST : History.RESTORED;
            next.accept(
                    "node " + n + " joins the restored fleet",
                    with(n, new Node(History.RESTORED, origin, own.hasLostMove(), own.warned(), own.tells())));
            if (own.origin() == History.RESTORED || (own.warned() && flaw == Flaw.ANY_FOUNDING_TELLS)) {
                next.accept(
                        "node " + n + " tells its moves",
                        with(n, new Node(own.log(), own.origin(), own.hasLostMove(), own.warned(), true)));
            }
        }
    }

    private Node greeted(Node own, Node peer, boolean knowsOfRestore) {
        boolean warned = own.warned() || peer.origin() == History.RESTORED;
        if (knowsOfRestore && own.origin() == History.LOST && peer.origin() == History.RESTORED) {
            History origin = own.log() == History.RESTORED ? History.RESTORED : own.log();
            return new Node(own.log(), origin, peer.hasLostMove(), warned, own.tells());
        }
        boolean learns = peer.hasLostMove() && !(knowsOfRestore && peer.origin() == History.LOST);
        boolean names = learns && peer.origin() == History.LOST && flaw != Flaw.SECOND_HAND_UNNAMED;
        return new Node(
                own.log(), names ? History.LOST : own.origin(), own.hasLostMove() || learns, warned, own.tells());
    }

    private MovesModel with(int n, Node changed) {
        List<Node> all = new ArrayList<>(nodes);
        all.set(n, changed);
        return new MovesModel(flaw, List.copyOf(all));
    }

    @Override
    public Optional<String> violation() {
        return nodes.stream()
                .filter(node -> node.hasLostMove() && (node.tells() || node.origin() == History.RESTORED))
                .findFirst()
                .map(node -> "node " + nodes.indexOf(node) + " gives the lost site's move as the fleet's");
    }

    @Override
    public long fingerprint() {
        return StateExplorer.mix(nodes.stream().mapToLong(Node::bits).toArray());
    }
}
