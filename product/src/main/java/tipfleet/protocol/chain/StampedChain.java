package tipfleet.protocol.chain;

/**
 * A replica's copy of the chain, which may seed a new generation.
 *
 * @param term that of the leader from which this very chain came; 0 if it came from release 0.4.0
 */
public record StampedChain(long term, Chain chain) {
    public static final StampedChain EMPTY = new StampedChain(0, Chain.EMPTY);

    public boolean isNewerThan(long otherTerm, long version) {
        return term != otherTerm ? term > otherTerm : chain.version() > version;
    }
}
