package tipfleet.protocol.replica;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Sources;

/** What a {@link ReplicaSession} tells its host. No method may block, or call the session before returning. */
public interface SessionEffects {
    /** Time to make a new {@link ImportPlan}. */
    void chainChanged(Chain chain);

    void sourcesChanged(Sources sources);

    /**
     * Every query thread must see the new permit before this returns, because the acknowledgement of a cut is sent
     * next.
     */
    void permitChanged(@Nullable ReadPermit permit);

    /**
     * For readiness, logs and metrics.
     *
     * @param refusal why a query that no permit covers would be refused at once; null if it would be confirmed
     */
    void standingChanged(ReplicaState state, Confirmation.@Nullable Refusal refusal);

    /** Store this in the background. Once it is durable, give it to {@link Stock}; and give it to the next incarnation. */
    void remember(Chain chain);

    /** Whether the store has this unsettled block. It must know from its start. */
    boolean hasFile(BlockInfo block);

    /** The leader has taken the lease back, after {@link ReplicaSession#leave}. */
    void left();
}
