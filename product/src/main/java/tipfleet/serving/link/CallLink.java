package tipfleet.serving.link;

import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.api.Answer;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/**
 * A gateway's link to one replica, as its routing sees it. One thread owns it, and every callback comes on that thread.
 *
 * <p>A link keeps no queue. A call that finds no room waits in the gateway.
 *
 * <p>A replica's health is only what its link shows: whether it is open, how long it has been silent, and whether it says that it is
 * ready. So no request can take a replica out of use.
 */
public interface CallLink extends AutoCloseable {
    /** What {@link #send} returns when the link has just broken. */
    int NOT_SENT = 0;

    /** A replica whose receipt is this much overdue, and that has sent nothing meanwhile, is taken to be paused or cut off. */
    long DEAD_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    Refused BROKEN = new Refused("link_broken", "the link to the replica broke");

    /** Hears of one call, until it is cancelled. */
    interface Caller {
        /** Whose call it is. */
        InetAddress client();

        /** The call waits for an owner or the archive, as it would at any other replica. */
        void waitsElsewhere();

        /** This gateway has begun to meet a round of the call's needs, or has ended that. */
        void meeting(boolean underWay);

        /** The replica has found the call to be costly, or its large answer has begun to arrive. */
        void turnedCostly();

        /** The answer has a body of its own. */
        void answered(boolean namesTip, Answer answer);

        /** The replica refused, or the link broke. */
        void refused(Refused refused);
    }

    Endpoint endpoint();

    /** Empty until the replica has said. */
    String replicaId();

    boolean isConnected();

    /** Whether the link is open, and the replica has last said that it is ready. */
    boolean isReady();

    /** Whether the replica has said that it has yet to download most of its share of history. */
    boolean lacksShare();

    LedgerStatus ledger();

    /** What clients are told while the ledger is lost. */
    Refused lostRefusal();

    /** The feature level that the replica answers at. */
    int level();

    /** How long the replica has owed a reply and sent nothing, beyond the link's round trip. */
    long silenceNanos(long nowNanos);

    /** What a frame takes by the latest evidence: the wait for its slot, and the time until its receipt. */
    long delayNanos(long nowNanos);

    /** Whether the replica has said that its processor has no time to spare. A link with few calls may be quick all the same. */
    boolean isFull();

    /** How many calls may be unsettled. Every replica's windows take it about the same time. */
    int window();

    /** The calls that were sent, and may still wait for the replica's own machine. */
    int unsettled();

    /** The calls and searches that have not ended. */
    int outstanding();

    /** Since this was last called. */
    long takeReceivedBytes();

    /** Puts the call in the link's next frame, and returns its id or {@link #NOT_SENT}. It does not check for room. */
    int send(TipId tip, Call call, Caller caller, long nowNanos);

    /** The replica is told in the link's next frame. */
    void cancel(int id);

    /** Whether the link is open, and its replica is of a release that takes searches on it. */
    boolean takesSearches();

    /**
     * Asks the replica to search its own disk. A search needs no room, and is answered while the replica is unready.
     *
     * @param answer hears once and never at once, with null if the link breaks or either end has no room for the findings
     * @return false unless it {@link #takesSearches}. Then {@code answer} hears nothing
     */
    boolean search(Search search, Consumer<@Nullable Findings> answer);

    /** Keeps the replica's health known, and gives up a dead connection. Call it every few milliseconds. */
    void check(long nowNanos);

    @Override
    void close();
}
