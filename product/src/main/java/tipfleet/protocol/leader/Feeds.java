package tipfleet.protocol.leader;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.message.ToFeed;

/** The links to the feed. There is one, except for a moment after the feed restarts. */
final class Feeds {
    private final Effects effects;
    private final Set<Outbox<ToFeed>> links = new LinkedHashSet<>();
    private final Map<Outbox<ToFeed>, Peer> subscribers = new LinkedHashMap<>();
    private final Map<Outbox<ToFeed>, Sources> assigned = new HashMap<>();

    Feeds(Effects effects) {
        this.effects = effects;
    }

    void opened(Outbox<ToFeed> link) {
        links.add(link);
    }

    void closed(Outbox<ToFeed> link) {
        links.remove(link);
        assigned.remove(link);
        if (subscribers.remove(link) != null) {
            effects.peersChanged();
        }
    }

    void announce(long term) {
        links.forEach(link -> link.send(new ToFeed.Leading(term)));
    }

    void subscribe(long term, Outbox<ToFeed> link, Peer feed, Chain chain, long servedEpoch) {
        // The link of a feed whose machine lost power can look open for a long time.
        subscribers.values().removeIf(old -> old.id().equals(feed.id()));
        subscribers.put(link, feed);
        assigned.remove(link);
        link.send(new ToFeed.ChainChanged(term, new ChainUpdate.Copy(chain), servedEpoch));
        effects.peersChanged();
    }

    void unsubscribeAll() {
        subscribers.clear();
        assigned.clear();
    }

    void committed(long term, Command command, Outcome outcome, Chain chain, long servedEpoch) {
        if (outcome instanceof Outcome.ChainAdvanced advanced) {
            ChainUpdate update = new ChainUpdate.Events(chain.version() - 1, List.of(advanced.event()));
            subscribers.keySet().forEach(link -> link.send(new ToFeed.ChainChanged(term, update, servedEpoch)));
        }
        if (command instanceof Command.RegisterBlock register) {
            Verdict verdict = outcome instanceof Outcome.NotRegistered refused ? refused.verdict() : Verdict.REGISTERED;
            links.forEach(link -> link.send(new ToFeed.Judged(term, register.block(), register.placement(), verdict)));
        }
    }

    void served(long term, Chain chain, long servedEpoch) {
        ToFeed news = new ToFeed.ChainChanged(term, new ChainUpdate.Events(chain.version(), List.of()), servedEpoch);
        subscribers.keySet().forEach(link -> link.send(news));
    }

    /** The durable copies of an unsettled block outside the replicas. */
    int copiesOf(Hash block) {
        return subscribers.size();
    }

    List<Peer> peers() {
        return List.copyOf(subscribers.values());
    }

    void assignSources(long term, Map<String, Sources> plan) {
        subscribers.forEach((link, feed) -> {
            Sources sources = plan.get(feed.id());
            if (sources != null && !sources.equals(assigned.put(link, sources))) {
                link.send(new ToFeed.AskPeers(term, sources));
            }
        });
    }
}
