package tipfleet.runtime.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.protocol.chain.FeatureLevel;

/** The {@link FeatureLevel}s that the far ends of a node's links support. It keeps out those below the fleet's. Any thread may use it. */
public final class PeerLevels {
    private static final AttributeKey<Integer> LEVEL = AttributeKey.valueOf(PeerLevels.class, "level");

    private final int supported;

    /** The open links to releases that support less than this one. */
    private final Set<Channel> older = ConcurrentHashMap.newKeySet();

    private volatile int required = FeatureLevel.BASE;

    PeerLevels(int supported) {
        this.supported = supported;
    }

    /** What the far end of a link said in its handshake. */
    public static int of(Channel link) {
        return Objects.requireNonNull(link.attr(LEVEL).get(), "the link has made no handshake");
    }

    /** The highest level that both ends of a link support. Each end finds the same. */
    public int sharedWith(Channel link) {
        return Math.min(supported, of(link));
    }

    /** The highest level that this node and all that are linked to it support. */
    public int common() {
        return older.stream().mapToInt(PeerLevels::of).min().orElse(supported);
    }

    int supported() {
        return supported;
    }

    int required() {
        return required;
    }

    /** Returns whether that level is news. */
    synchronized boolean require(int level) {
        if (level <= required) {
            return false;
        }
        required = level;
        older.forEach(this::closeIfTooOld);
        return true;
    }

    void add(Channel link, int level) {
        link.attr(LEVEL).set(level);
        if (level < supported) {
            // Listed before the check, so that a rise at this moment meets it in one place or the other.
            older.add(link);
            link.closeFuture().addListener(_ -> older.remove(link));
            closeIfTooOld(link);
        }
    }

    private void closeIfTooOld(Channel link) {
        if (of(link) < required) {
            link.close();
        }
    }
}
