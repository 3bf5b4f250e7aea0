package tipfleet.runtime.control;

import static tipfleet.runtime.net.CredentialRole.COORDINATOR;
import static tipfleet.runtime.net.CredentialRole.GATEWAY;
import static tipfleet.runtime.net.CredentialRole.REPLICA;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.MergedProof;
import tipfleet.protocol.poll.Poll;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.control.Downlink.ForPoller;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.net.Codec.ShortForm;
import tipfleet.runtime.net.Service;

/** The links that carry polls, and the short forms of their messages. */
public final class PollServices {
    /** Replicas behind gateways never poll, and pings on their links were a third of their control packets. */
    private static final Duration PING_INTERVAL = Duration.ofSeconds(30);

    private static final Codec<Poll> POLLS = new Codec<>(
            Poll.class, new ShortForm<>(poll -> new long[] {poll.number()}, numbers -> new Poll(numbers[0])));

    private static final Codec<ForPoller> REPLIES =
            new Codec<>(ForPoller.class, new ShortForm<>(PollServices::writeRepeat, PollServices::readRepeat));

    /** A node counts each kind of front apart, and says how many mergers they need. */
    public static final Service<Poll, ForPoller> REPLICA_TO_NODE = service("replica-poll/2", REPLIES);

    public static final Service<Poll, ForPoller> GATEWAY_TO_NODE = service("gateway-poll/2", REPLIES);

    public static final Service<Poll, MergedProof> TO_MERGER = service(
            "tipfleet-poll/1",
            new Codec<>(MergedProof.class, new ShortForm<>(PollServices::writeProof, PollServices::readProof)));

    private PollServices() {}

    private static <D> Service<Poll, D> service(String name, Codec<D> down) {
        return Service.of(name, POLLS, down, 1 << 16)
                .pingedEvery(PING_INTERVAL)
                .dialledBy(REPLICA, GATEWAY, COORDINATOR);
    }

    private static long @Nullable [] writeRepeat(ForPoller downlink) {
        return downlink.message() instanceof ForPoller.Reply reply && reply.changed() == null
                ? new long[] {reply.receipt().poll()}
                : null;
    }

    private static ForPoller readRepeat(long[] numbers) {
        return new ForPoller(new ForPoller.Reply(new ForPoller.Receipt(numbers[0]), null, List.of(), null), List.of());
    }

    private static long[] writeProof(MergedProof proof) {
        TipId tip = proof.tip();
        Hash hash = tip.hash();
        return new long[] {
            proof.poll(),
            tip.generation(),
            tip.epoch(),
            tip.height(),
            hash.w0(),
            hash.w1(),
            hash.w2(),
            hash.w3(),
            proof.spacingNanos(),
            tip.issuer()
        };
    }

    private static MergedProof readProof(long[] numbers) {
        Hash hash = new Hash(numbers[4], numbers[5], numbers[6], numbers[7]);
        // Release 0.8.0 sends no issuer, and ignores one.
        long issuer = numbers.length > 9 ? numbers[9] : TipId.NO_ISSUER;
        return new MergedProof(numbers[0], new TipId(numbers[1], numbers[2], numbers[3], hash, issuer), numbers[8]);
    }
}
