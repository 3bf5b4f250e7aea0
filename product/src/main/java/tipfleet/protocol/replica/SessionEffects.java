package tipfleet.protocol.replica;

import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.roster.Roster;

/** What a {@link ReplicaSession} tells its host. No method may block, or call the session before returning. */
public interface SessionEffects {
    /**
     * Time to make a new {@link ImportPlan}. Store this in the background too. Once it is durable, give it to
     * {@link StoreContents}; and give it to the next incarnation.
     */
    void chainChanged(StampedChain copy);

    void sourcesChanged(Sources sources);

    /** See {@link tipfleet.protocol.message.ToReplica.Grant#mostHaveFiles}. It is false at first. */
    void copiesChanged(boolean mostHaveFiles);

    void rosterChanged(Roster roster);

    /** The snapshots of its tips must be pinned before this returns, since the next merge may pass them. */
    void standingChanged(ServingState standing);

    /** The fleet has gone on without this tip, which this replica had heard chosen. It may have been served. */
    void tipWasLost(Tip tip);

    /** How many of that chain's settled entries the store has applied. */
    long entriesHeldOf(Chain chain);

    /** The leader has taken note of {@link ReplicaSession#leave}. */
    void left();
}
