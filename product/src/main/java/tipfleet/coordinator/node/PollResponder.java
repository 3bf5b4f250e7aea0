package tipfleet.coordinator.node;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.poll.PollAnswer;
import tipfleet.protocol.poll.PollReply;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.Downlink.ForPoller;
import tipfleet.runtime.net.Link;
import tipfleet.runtime.net.LinkHandler;

/**
 * Answers the fronts' polls, on the loop that carries each link. It asks nothing of the coordinator or of the log's thread.
 *
 */
final class PollResponder implements LinkHandler<Long, ForPoller> {

    private final String self;
    private final Supplier<@Nullable PollAnswer> answer;
    private final BooleanSupplier leading;
    private final AddressBook book;
    private final Traffic traffic;
    private final PollPacing.Fronts pacing;
    private final Map<Link<ForPoller>, Front> fronts = new ConcurrentHashMap<>();

    private static final class Front {
        long window = -1;

        @Nullable
        PollReply lastReply;
    }

    /** @param answer what this node may tell a poll at this moment; null while it must be silent */
    PollResponder(
            String self,
            Supplier<@Nullable PollAnswer> answer,
            BooleanSupplier leading,
            AddressBook book,
            Traffic traffic,
            PollPacing.Fronts pacing) {
        this.pacing = pacing;
        this.self = self;
        this.answer = answer;
        this.leading = leading;
        this.book = book;
        this.traffic = traffic;
    }

    @Override
    public void opened(Link<ForPoller> link) {
        fronts.put(link, new Front());
        link.send(new ForPoller(null, book.moves()));
    }

    @Override
    public void received(Link<ForPoller> link, Long poll) {
        traffic.polls.increment();
        Front front = Objects.requireNonNull(fronts.get(link));
        front.window = pacing.count(front.window);
        PollReply reply = new PollReply(answer.get(), leading.getAsBoolean(), pacing.spacingNanos());
        boolean changed = !reply.equals(front.lastReply);
        front.lastReply = reply;
        link.send(new ForPoller(new ForPoller.Reply(poll, changed ? self : null, changed ? reply : null), List.of()));
    }

    @Override
    public void closed(Link<ForPoller> link) {
        fronts.remove(link);
    }

    void announceMoves() {
        ForPoller news = new ForPoller(null, book.moves());
        fronts.keySet().forEach(link -> link.send(news));
    }
}
