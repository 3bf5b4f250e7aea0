package tipfleet.serving.api;

import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.query.AccountSet;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.CostClass;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.serving.query.PageRead;
import tipfleet.serving.query.Read;

/** What a request asks for, fully validated before any tip is consulted. */
public sealed interface Route {
    /** Routes that are answered from a tip, or refused. */
    sealed interface Gated extends Route {
        /** The one read that it comes to. Null for a stream, and for JSON-RPC that has not been parsed. */
        default @Nullable Read<?> read() {
            return null;
        }

        default CostClass cost() {
            Read<?> read = read();
            return read == null ? CostClass.SCAN : read.cost();
        }

        /** The same request with {@code at=}. Throws {@link IllegalArgumentException} if it takes none. */
        default Gated pinnedTo(BlockName at) {
            throw new IllegalArgumentException("at: this route does not take it");
        }

        /** What a gateway with an upstream node does with the replicas' answer and its block. Null if it gives that as it is. */
        default @Nullable BiFunction<@Nullable BlockName, Answer, RpcStep> completion() {
            return null;
        }

        /** The body of an HTTP 429, for a dialect whose clients would not understand the usual refusal. */
        default @Nullable ByteBuffer refusal(Refused refused) {
            return null;
        }
    }

    /** Routes whose responses hold no ledger data. */
    sealed interface Ungated extends Route {}

    /**
     * A query that a replica answers. Caches tell queries apart by their read and their {@link #form}.
     *
     * @param <T> what its read finds
     */
    non-sealed interface Query<T> extends Gated {
        @Override
        Read<T> read();

        /** Whatever decides the answer's bytes beside the read. A query that holds more than its read must give that too. */
        default Object form() {
            return getClass();
        }

        @Override
        default Gated pinnedTo(BlockName at) {
            return new AtRoute<>(this, at);
        }

        /** Runs the read. The position is empty, unless this query's last answer was a {@link Turn}. */
        Answer answer(ChainView chain, String position, Bodies bodies);

        /** The error for a search that needs an index which no retry would bring. */
        default Answer notIndexed(String message, Bodies bodies) {
            return bodies.notIndexed(message);
        }

        /** The error for an {@link OutOfTimeException}. Null if a client cannot ask for less. */
        default @Nullable Answer askForLess(Bodies bodies) {
            return read() instanceof PageRead<?> ? bodies.tooSlow("ask for a lower limit, or fewer heights") : null;
        }
    }

    /**
     * A query whose answer is one REST body.
     *
     * @param <T> what its read finds
     */
    interface Rest<T> extends Query<T> {
        /** Writes the answer's {@code data}. */
        void render(T found, JsonOut json);

        @Override
        default Answer answer(ChainView chain, String position, Bodies bodies) {
            return bodies.answer(this, chain);
        }
    }

    /** JSON-RPC, with its call if that is small and alone. */
    record Rpc(@Nullable ParsedCall call) implements Gated {
        public static final Rpc UNPARSED = new Rpc(null);

        @Override
        public @Nullable Read<?> read() {
            return call == null ? null : call.read();
        }
    }

    /** A request that its front answers by making calls of its own, so that they may reach an upstream node. */
    non-sealed interface Translated extends Gated {
        RpcStep firstStep();

        /** The JSON-RPC calls that do its work, if any do. They stand for the request's body, as when the port asks whether it may send a transaction. */
        default Bytes calls() {
            return Bytes.EMPTY;
        }

        /** That of its queries of the replicas, if it has no {@link #calls}. */
        @Override
        default CostClass cost() {
            return CostClass.POINT;
        }

        /** See {@link Read#label}. */
        String label();
    }

    /**
     * The event stream, for a client that has the chain up to {@code after}.
     *
     * @param accounts null unless it sends their payments in place of headers
     */
    record Stream(
            boolean everyBlock,
            @Nullable BlockName after,
            @Nullable AccountSet accounts) implements Gated {
        @Override
        public CostClass cost() {
            return CostClass.PAGE;
        }
    }

    /** A front's own question, which gets 200 if the tip is that block or a newer one, and otherwise 404. */
    record HasPassed(BlockName block) implements Gated {
        @Override
        public CostClass cost() {
            return CostClass.POINT;
        }
    }

    record Live() implements Ungated {}

    record Ready() implements Ungated {}

    record Metrics() implements Ungated {}

    record Document(String mediaType, Bytes content) implements Ungated {}

    /** An OPTIONS request, which is how a browser asks whether another origin's page may call. */
    record Preflight(String allowedMethods) implements Ungated {}

    /** The client waits for "100 Continue" before it sends a body. Queued like a request, to keep its place. */
    record Continue() implements Ungated {}

    record WrongMethod(String allowedMethods) implements Ungated {}

    /** A request that no tip could answer. The message never repeats what the client sent. */
    record Rejected(Status status, String code, String message) implements Ungated {
        public static Rejected badRequest(String message) {
            return new Rejected(Status.BAD_REQUEST, "bad_request", message);
        }
    }
}
