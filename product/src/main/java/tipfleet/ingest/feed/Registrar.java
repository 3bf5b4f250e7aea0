package tipfleet.ingest.feed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.ToFeed;
import tipfleet.runtime.net.ApiException;

/**
 * The feed's end of its links to the coordinator: follows the leader, keeps a copy of the chain, and registers blocks.
 * The links' event loop writes its state and requests wait on it, all under one lock that is never held for I/O.
 */
final class Registrar {
    /** Long enough to sit out an election, so that publishers do not see one. */
    static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final class Registration {
        final FromFeed.Register post;

        @Nullable
        Verdict verdict;

        Registration(FromFeed.Register post) {
            this.post = post;
        }
    }

    private final Peer self;
    private final MemoryFile memory;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition news = lock.newCondition();
    private final Map<Outbox<FromFeed>, Long> claimedTerms = new LinkedHashMap<>();
    private final List<Registration> pending = new ArrayList<>();
    private @Nullable Outbox<FromFeed> leader;
    private long chainTerm;
    private @Nullable BlockInfo challenge;

    /** The last chain heard of, which is old while the coordinator is away. */
    private Chain chain = Chain.EMPTY;

    /** The chain, while it comes from the node that is believed to lead. */
    private volatile @Nullable Chain current;

    private long servedEpoch;
    private volatile List<Peer> replicas = List.of();

    Registrar(Peer self, MemoryFile memory) {
        this.self = self;
        this.memory = memory;
    }

    @Nullable
    Chain current() {
        return current;
    }

    /** The replicas to ask about blocks that the chain no longer remembers. */
    List<Peer> replicas() {
        return replicas;
    }

    Chain awaitChain() throws InterruptedException {
        return orAway(await(PATIENCE, Function.identity()));
    }

    /** Like {@link #await}, but the chain's tip is only chosen, so this goes on to wait until that one is served. */
    <T> @Nullable T awaitServed(Duration timeout, Function<Chain, @Nullable T> question) throws InterruptedException {
        record Chosen<T>(T answer, long epoch) {}
        Chosen<T> chosen = await(timeout, seen -> {
            T answer = question.apply(seen);
            return answer == null ? null : new Chosen<>(answer, seen.epoch());
        });
        return chosen == null ? null : await(PATIENCE, _ -> servedEpoch >= chosen.epoch() ? chosen.answer() : null);
    }

    /** Returns the committed verdict. If this throws, the block may or may not be registered. */
    Verdict register(BlockInfo block, Placement placement) throws InterruptedException {
        Registration registration = new Registration(new FromFeed.Register(block, placement));
        locked(() -> {
            pending.add(registration);
            if (leader != null) {
                leader.send(registration.post);
            }
        });
        try {
            return orAway(await(PATIENCE, _ -> registration.verdict));
        } finally {
            locked(() -> pending.remove(registration));
        }
    }

    /** Waits until the current chain gives an answer other than null, and returns null if none does in time. */
    <T> @Nullable T await(Duration timeout, Function<Chain, @Nullable T> question) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        lock.lock();
        try {
            while (true) {
                T answer = current == null ? null : question.apply(chain);
                if (answer != null || !news.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                    return answer;
                }
            }
        } finally {
            lock.unlock();
        }
    }

    void received(Outbox<FromFeed> link, ToFeed message) {
        locked(() -> {
            if (message instanceof ToFeed.Leading || link.equals(leader)) {
                heed(link, message);
                news.signalAll();
            }
        });
    }

    void closed(Outbox<FromFeed> link) {
        locked(() -> {
            claimedTerms.remove(link);
            if (link.equals(leader)) {
                follow(newestClaim());
            }
        });
    }

    private void heed(Outbox<FromFeed> link, ToFeed message) {
        switch (message) {
            case ToFeed.Leading leading -> {
                claimedTerms.put(link, leading.term());
                if (link.equals(newestClaim())) {
                    follow(link);
                }
            }
            case ToFeed.ChainChanged changed -> apply(link, changed);
            case ToFeed.Judged judged
            when judged.block().equals(challenge) -> {
                chainTerm = judged.term();
                follow(link);
            }
            case ToFeed.Judged judged ->
                pending.stream()
                        .filter(registration -> registration.verdict == null
                                && registration.post.equals(new FromFeed.Register(judged.block(), judged.placement())))
                        .forEach(registration -> registration.verdict = judged.verdict());
            case ToFeed.AskPeers peers -> replicas = peers.sources().serving();
        }
    }

    /** Events mean something only on top of the sender's own copy. */
    private void apply(Outbox<FromFeed> link, ToFeed.ChainChanged changed) {
        ChainUpdate update = changed.update();
        if (current == null && update instanceof ChainUpdate.Events) {
            return;
        }
        if (changed.term() < chainTerm && update.toVersion() < chain.version()) {
            challenge(link);
            return;
        }
        chainTerm = Math.max(chainTerm, changed.term());
        Chain updated = update.applyTo(chain);
        servedEpoch = changed.servedEpoch();
        chain = updated;
        memory.saw(updated);
        current = updated.version() >= update.toVersion() ? updated : null;
    }

    /**
     * An older chain from an earlier term comes from a leader that does not know that it is deposed, or from coordinators
     * whose disks have gone back. Only the second can commit. So it is asked to judge a block that nobody has named
     * before, which is its own parent and therefore always refused.
     */
    private void challenge(Outbox<FromFeed> link) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Hash hash = new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
        challenge = new BlockInfo(new BlockHeader(Long.MAX_VALUE, hash, hash, 0, 0), 0, hash);
        link.send(new FromFeed.Register(challenge));
    }

    /** Of two links to one leader, the later is alive: the earlier has broken, and not yet timed out. */
    private @Nullable Outbox<FromFeed> newestClaim() {
        return claimedTerms.entrySet().stream()
                .reduce((earlier, later) -> later.getValue() >= earlier.getValue() ? later : earlier)
                .map(Map.Entry::getKey)
                .orElse(null);
    }

    private void follow(@Nullable Outbox<FromFeed> link) {
        leader = link;
        current = null;
        challenge = null;
        if (link != null) {

            link.send(new FromFeed.Subscribe(self));
            pending.forEach(registration -> link.send(registration.post));
        }
    }

    private void locked(Runnable change) {
        lock.lock();
        try {
            change.run();
        } finally {
            lock.unlock();
        }
    }

    private static <T> T orAway(@Nullable T answer) {
        if (answer == null) {
            throw new ApiException(503, "coordinator_away", "the feed cannot reach a coordinator that leads; retry");
        }
        return answer;
    }
}
