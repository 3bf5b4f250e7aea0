package tipfleet.coordinator.raft;

/** What every part of one member shares, for as long as its process lives. */
record MemberContext(
        Group group,
        RaftMember.Host host,
        LogStateMachine machine,
        LogListener listener,
        StateFunctions states,
        StartNumberTable numbers,
        PeerSender sender,
        PeerWatch peers,
        RoundTrips roundTrips) {
    /** The time on the log's thread. */
    long nanos() {
        return host.logThread().nanos();
    }
}
