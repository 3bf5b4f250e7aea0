package tipfleet.coordinator.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import tipfleet.coordinator.raft.LogImage.Position;
import tipfleet.coordinator.raft.PeerMessage.AskVote;
import tipfleet.coordinator.raft.PeerMessage.Hello;
import tipfleet.coordinator.raft.PeerMessage.Inquiry;
import tipfleet.coordinator.raft.PeerMessage.Report;

/** The other side of {@link Recovery}: tells a starting peer what it may have forgotten. Owned by the log's thread. */
final class Witness {
    private final RaftMember.Host host;
    private final Postbox postbox;
    private final Participation own;
    private final Map<String, Long> helpedStarts = new HashMap<>();

    Witness(RaftMember.Host host, Postbox postbox, Participation own) {
        this.host = host;
        this.postbox = postbox;
        this.own = own;
    }

    void asked(String peer, Inquiry inquiry) {
        Long before = helpedStarts.put(peer, inquiry.start());
        if (before == null || before != inquiry.start()) {
            postbox.changeTicket(host.random().nextLong());
            postbox.broadcast(new Hello(own.status()));
        }
        if (own.log().term() < inquiry.minimumTerm()) {
            moveToTerm(inquiry.minimumTerm(), peer);
        }
        // Behind the messages that MicroRaft has been handed already, such as a request that echoed the old ticket.
        host.logThread().execute(() -> report(peer, inquiry));
    }

    private void moveToTerm(int term, String asker) {
        Consensus running = own.consensus();
        if (running != null) {
            // MicroRaft takes up the term of any request for a vote, even one that it refuses.
            running.receive(asker, new AskVote(term, Position.START, false));
        } else if (own.log().isIntact()) {
            own.log().setTerm(term, null);
        }
    }

    private void report(String peer, Inquiry inquiry) {
        DurableLog log = own.log();
        try {
            if (log.isIntact()) {
                log.syncTerm();
            }
            LogImage copy = log.end().isAfter(inquiry.have()) ? log.image() : null;
            postbox.send(peer, new Report(inquiry.start(), own.describe(), copy));
        } catch (IOException e) {
            own.stepAside(e);
        }
    }
}
