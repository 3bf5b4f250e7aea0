package tipfleet.coordinator.raft;

import tipfleet.protocol.ledger.Bytes;

/** What a founding must compute from states, which are otherwise opaque here. All are pure. */
public interface StateFunctions {
    /** The state after every entry of the log, committed or not. */
    Bytes replay(LogImage log);

    /** Comparable with {@link ReplicaChain#version}. */
    long chainVersion(Bytes state);

    Bytes withChain(Bytes state, Bytes chain);
}
