package tipfleet.coordinator.node;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.coordinator.raft.MemberStatus.Role;
import tipfleet.coordinator.raft.RaftMember;

/**
 * Compares the {@linkplain MoveRegister origin} of a node's moves with its log, its peers and the archive. Safe for any thread, except where stated.
 *
 * <pre>
 *   log    origin
 *   lost   lost       an old host boots, and cannot read the archive
 *   new    lost       it has joined the restored fleet, and nobody takes its moves
 *   new    new        a peer's greeting has replaced them
 * </pre>
 */
final class MoveOrigin {
    static final long LOOK_MILLIS = 100;

    /** If no peer has newer moves after five seconds, the fleet was restored where it stood, and these still hold. */
    private static final int LOOKS_FOR_NEWER_MOVES = 50;

    private final MoveRegister register;
    private final RaftMember member;
    private final Map<String, List<Long>> ofPeers = new ConcurrentHashMap<>();
    private int looks;

    /** The member must not have been started. */
    MoveOrigin(MoveRegister register, RaftMember member) {
        this.register = register;
        this.member = member;
        if (hasOwnPast()) {
            register.setOrigin(member.restores());
        }
    }

    /** False for a newcomer, whose moves can only be an operator's or the archive's. */
    boolean isKnown() {
        return register.origin().isPresent() || hasOwnPast();
    }

    List<Long> restores() {
        return register.origin().orElseGet(member::restores);
    }

    /** Whether only the archive can say if a peer with those restores is of the fleet's history. */
    boolean cannotJudge(List<Long> peers) {
        return !hasOwnPast() || RaftMember.isLeft(member.restores(), /* other= */ peers);
    }

    void greeted(String seat, List<Long> restores) {
        ofPeers.put(seat, restores);
    }

    /** Asks the archive whether a restore has left the moves. */
    CompletableFuture<Boolean> isLeft() {
        return member.fleetsRestores().thenApply(fleets -> RaftMember.isLeft(restores(), /* other= */ fleets));
    }

    /** Whether this node's log says that a restore has left the moves, or until it runs, any peer does. */
    boolean isInDoubt(Role role) {
        return role.votes()
                ? register.isLeftBy(member.restores())
                : ofPeers.values().stream().anyMatch(register::isLeftBy);
    }

    /** Gives the moves the origin of the log on which the node runs, unless that has left them. One thread calls it at each look. */
    void follow(Runnable askPeers) {
        if (!member.status().role().votes()) {
            looks = 0;
        } else if (register.isLeftBy(member.restores()) && ++looks <= LOOKS_FOR_NEWER_MOVES) {
            askPeers.run();
        } else {
            looks = 0;
            register.setOrigin(member.restores());
        }
    }

    private boolean hasOwnPast() {
        return member.status().end().isAfter(LogPosition.START) || register.hasInherited();
    }
}
