package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.follow.BranchVerdict.Support;
import tipfleet.ingest.follow.Sighting.Stance;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * Decides which branch the ledger is on. Its {@link #verdict} is a function of what it has been told and of the time: it
 * reads no clock and asks nobody. Safe for any thread.
 *
 * <pre>
 *   4 - 5a           Node A is stuck at 5a, which lost. Node B has moved on to 6b, the fleet's head.
 *    \
 *     5b - 6b
 * </pre>
 *
 * From A, 5a looks like a fork, and posting it would undo the real one. So a branch <i>wins</i> only if it is alive and
 * outweighs the head, and A's is neither. That one test decides both whether the fleet follows a branch and, if it fails
 * to, whether the ledger is lost. A node that may not move the tip can therefore never make the fleet refuse queries.
 */
final class BranchChoice {
    /** How long the fleet has to follow a branch that has won. An ordinary fork takes under a second. */
    private static final long FOLLOW_NANOS = SECONDS.toNanos(5);

    /** A deep branch may take minutes to read, so the fleet has this long after each piece of it. */
    private static final long PIECE_NANOS = SECONDS.toNanos(30);

    private static final int STILL_INTERVALS = 3;

    /** Two or three slots in a row are missed now and then. */
    private static final int OVERDUE_INTERVALS = 5;

    private static final long OVERDUE_AT_LEAST_NANOS = SECONDS.toNanos(15);

    /** A fork seldom abandons more, so a branch that is lower still is more likely a stuck node's. */
    private static final int USUAL_STEP_DOWN = 6;

    /** How long a node on the head holds back a fork. A node that is well repeats its word at every poll. */
    private static final long LATELY_NANOS = SECONDS.toNanos(2);

    /** One URL may lead to several nodes, so a branch that is no higher must be all that it shows for a while. */
    private static final long STEADY_NANOS = SECONDS.toNanos(1);

    private static final long STEADY_FAR_BELOW_NANOS = SECONDS.toNanos(5);
    private static final int REMEMBERED = 256;

    /**
     * The fleet's head.
     *
     * @param arrived false if it was the head already when the follower started
     */
    private record Head(BlockHeader block, boolean arrived, long sinceNanos, long intervalNanos, long readAtNanos) {
        long stillNanos() {
            return STILL_INTERVALS * intervalNanos;
        }

        boolean isStill(long nowNanos) {
            return nowNanos - sinceNanos >= stillNanos();
        }
    }

    private final List<Node> nodes = new ArrayList<>();
    private List<BlockHeader> recentBlocks = List.of();
    private @Nullable Head fleetHead;
    private boolean missedFleet;

    synchronized Node add() {
        nodes.add(new Node());
        return nodes.getLast();
    }

    /** The fleet's head and its recent blocks, as asked for at that time. An answer that was overtaken is ignored. */
    synchronized void fleetAt(BlockHeader block, List<BlockHeader> recent, long askedNanos) {
        Head before = fleetHead;
        long intervalNanos = SECONDS.toNanos(FleetTree.blockIntervalSeconds(recent));
        if (before != null && askedNanos - before.readAtNanos() < 0) {
            return;
        } else if (before != null && before.block().equals(block)) {
            long sinceNanos = missedFleet ? askedNanos : before.sinceNanos();
            fleetHead = new Head(block, before.arrived(), sinceNanos, intervalNanos, askedNanos);
        } else {
            boolean returned = recentBlocks.contains(block);
            nodes.forEach(node -> node.headMoved(block, returned));
            fleetHead = new Head(block, before != null, askedNanos, intervalNanos, askedNanos);
        }
        missedFleet = false;
        recentBlocks = recent;
    }

    /** No feed answered. A head that nobody could move says nothing about its node, so it is timed anew. */
    synchronized void missedFleet() {
        missedFleet = true;
    }

    synchronized BranchVerdict verdict(long nowNanos) {
        Head head = fleetHead;
        if (head == null) {
            return new BranchVerdict.Wait();
        }
        List<Node> winners = nodes.stream()
                .filter(node -> node.wonAtNanos != null && node.beside(head).isPresent())
                .toList();
        List<Sighting> backers = backers(head, nowNanos, head.stillNanos()).toList();
        if (winners.stream().anyMatch(node -> node.showsLoss(head, backers, nowNanos))) {
            return new BranchVerdict.Lost(head.block(), winners);
        } else if (backers.isEmpty()) {
            return winners.isEmpty()
                    ? new BranchVerdict.Wait()
                    : new BranchVerdict.Follow(head.block(), winners, Support.NONE);
        }
        boolean undisputed = nodes.stream()
                .allMatch(node ->
                        node.beside(head).filter(seen -> !seen.deniesHead()).isPresent());
        return new BranchVerdict.Follow(head.block(), winners, undisputed ? Support.ALL : Support.SOME);
    }

    /** Whether the head has stood for so long that the nodes are likely stuck. A ledger that has halted looks the same. */
    synchronized boolean isNextBlockOverdue(long nowNanos) {
        Head head = fleetHead;
        return head != null
                && nowNanos - head.sinceNanos()
                        >= Math.max(OVERDUE_AT_LEAST_NANOS, OVERDUE_INTERVALS * head.intervalNanos())
                && nodes.stream().anyMatch(node -> node.last != null && !node.last.peerless());
    }

    /** The nodes' latest sightings that have the head, and are younger than that. */
    private Stream<Sighting> backers(Head head, long nowNanos, long ageNanos) {
        return nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.last))
                .filter(seen -> seen.hasBlock(head.block()) && nowNanos - seen.atNanos() < ageNanos);
    }

    private static void remember(SequencedSet<Hash> blocks, Hash block) {
        blocks.addLast(block);
        if (blocks.size() > REMEMBERED) {
            blocks.removeFirst();
        }
    }

    /** What one node has shown. A branch that has won stands while its node is silent. */
    final class Node {
        private final SequencedSet<Hash> had = new LinkedHashSet<>();
        private @Nullable Sighting last;

        /** The first of the latest sightings that have one head of the fleet and one stance. */
        private @Nullable Sighting first;

        private boolean movedSinceHead;
        private @Nullable Hash leftBlock;
        private @Nullable Long wonAtNanos;
        private @Nullable Long followedAtNanos;
        private @Nullable Long readAtNanos;

        private Node() {}

        void saw(Sighting now) {
            synchronized (BranchChoice.this) {
                boolean sameHead = last != null && last.fleetHead().equals(now.fleetHead());
                movedSinceHead = (sameHead && movedSinceHead)
                        || (last != null && !last.nodeHead().equals(now.nodeHead()));
                if (first == null || !sameHead || first.stance() != now.stance()) {
                    first = now;
                    wonAtNanos = null;
                }
                last = now;
                has(now.nodeHead().hash());
                if (now.stance() == Stance.HAS_HEAD) {
                    has(now.fleetHead().hash());
                }
                Head head = fleetHead;
                if (head == null || !denies(head) || !isAlive(first, now) || !outweighs(head, first, now)) {
                    wonAtNanos = null;
                } else if (wonAtNanos == null) {
                    wonAtNanos = now.atNanos();
                }
            }
        }

        /** The block is on the node's chain now. */
        void has(Hash block) {
            synchronized (BranchChoice.this) {
                remember(had, block);
            }
        }

        /** Whether it was seen on that head, or to move since. Otherwise {@link #hasLeft} would be news. */
        boolean wasSeenToLeave(BlockHeader head) {
            synchronized (BranchChoice.this) {
                return movedSinceHead
                        || had.contains(head.hash())
                        || head.hash().equals(leftBlock);
            }
        }

        /** It stores the block beside its own branch. So it has chosen that branch, and was not merely stuck before the block came. */
        void hasLeft(Hash block) {
            synchronized (BranchChoice.this) {
                leftBlock = block;
            }
        }

        /** The sending of its deep branch has come a piece further. */
        void isBeingFollowed(long nowNanos) {
            synchronized (BranchChoice.this) {
                followedAtNanos = nowNanos;
            }
        }

        /** The first reading of its branch has come a piece further. The fleet hears of a shallow one only when it is whole. */
        void isBeingRead(long nowNanos) {
            synchronized (BranchChoice.this) {
                readAtNanos = nowNanos;
            }
        }

        private void headMoved(BlockHeader head, boolean returned) {
            first = null;
            leftBlock = null;
            followedAtNanos = null;
            readAtNanos = null;
            wonAtNanos = null;
            if (returned) {
                // That it left the block last time says nothing now. Two followers would otherwise take turns for ever.
                had.remove(head.hash());
            }
        }

        /**
         * The branch grows, or the node was seen to move to it and it is no step back: its head is newer, or is a former head
         * that is no lower. A newer head alone shows nothing, since a block that lost may be the newest.
         */
        private boolean isAlive(Sighting since, Sighting now) {
            BlockHeader head = now.fleetHead();
            BlockHeader rival = now.nodeHead();
            boolean forward =
                    rival.time() > head.time() || (now.stance() == Stance.RETURNED && rival.height() >= head.height());
            return now.peerless()
                    || (wasSeenToLeave(head) && forward)
                    || rival.height() > since.nodeHead().height();
        }

        /**
         * A node that had the head and left it brings news. Any other must show that the head's node is the stuck one: the
         * head stands still while the branch outgrows it, or while no node has had it since the follower started.
         */
        private boolean outweighs(Head head, Sighting since, Sighting now) {
            long lead = now.nodeHead().height() - head.block().height();
            boolean farBelow = lead < -USUAL_STEP_DOWN;
            if (had.contains(head.block().hash())) {
                boolean steady = now.atNanos() - since.atNanos() >= (farBelow ? STEADY_FAR_BELOW_NANOS : STEADY_NANOS);
                return lead > 0
                        || (steady
                                && backers(head, now.atNanos(), LATELY_NANOS)
                                        .findAny()
                                        .isEmpty());
            }
            boolean undisputed = !head.arrived()
                    && nodes.stream().allMatch(node -> node.denies(head))
                    && (!farBelow || movedSinceHead || now.peerless());
            return head.isStill(now.atNanos()) && (undisputed || (lead > 0 && movedSinceHead));
        }

        /** A node that stays on the head keeps the fleet serving until this one's branch has outgrown it. */
        private boolean showsLoss(Head head, List<Sighting> backers, long nowNanos) {
            Sighting seen = last;
            return seen != null
                    && wonAtNanos != null
                    && nowNanos - wonAtNanos >= FOLLOW_NANOS
                    && (readAtNanos == null || nowNanos - readAtNanos >= FOLLOW_NANOS)
                    && (followedAtNanos == null || nowNanos - followedAtNanos >= PIECE_NANOS)
                    && backers.stream()
                            .allMatch(backer -> head.isStill(nowNanos)
                                    && seen.nodeHead().height()
                                            > backer.nodeHead().height());
        }

        private boolean denies(Head head) {
            return beside(head).filter(Sighting::deniesHead).isPresent();
        }

        /** Its latest sighting, unless that was made beside another head. */
        private Optional<Sighting> beside(Head head) {
            return Optional.ofNullable(last).filter(seen -> seen.fleetHead().equals(head.block()));
        }
    }
}
