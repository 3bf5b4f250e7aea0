package tipfleet.ingest.feed;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.time.Duration;
import tipfleet.ingest.feed.Arrivals.Arrival;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.PostQuery;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.storage.blockfile.InvalidBlockException;
import tipfleet.storage.blockjson.MalformedBlockException;

/** {@code POST /v1/blocks}. */
final class PublishRoute implements ApiServer.Handler {
    /** A body up to this size is read too quickly to use up a burst's pause. */
    private static final long SMALL_BYTES = 100_000;

    /** Most clients read no answer while they send. With the 0.9 s before a refusal, this is less than a burst's pause. */
    private static final Duration REST_OF_REFUSED = Duration.ofMillis(300);

    private final Registrar registrar;
    private final SecondCopies copies;
    private final BodyBudget budget;
    private final PostReader reader;
    private final Intake intake;
    private final Fates fates;
    private final Counter outcomes;
    private final Histogram acceptSeconds;

    PublishRoute(
            BodyBudget budget,
            PostReader reader,
            Intake intake,
            Fates fates,
            Registrar registrar,
            SecondCopies copies,
            PrometheusRegistry metrics) {
        this.registrar = registrar;
        this.copies = copies;
        this.budget = budget;
        this.reader = reader;
        this.intake = intake;
        this.fates = fates;
        outcomes = Counter.builder()
                .name("tipfleet_feed_posts")
                .help("Posted blocks, by outcome: accepted, or the error's code.")
                .labelNames("outcome")
                .withoutExemplars()
                .register(metrics);
        acceptSeconds = Histogram.builder()
                .name("tipfleet_feed_accept_seconds")
                .help("From a request's first byte until its block is registered and has two copies.")
                .classicOnly()
                .withoutExemplars()
                .register(metrics);
    }

    @Override
    public void handle(ApiCall call) throws IOException, InterruptedException {
        PostQuery query = PostQuery.of(call);
        Intake.Accepted accepted = counted(call, query);
        BlockInfo block = accepted.line().getLast();
        Receipt.Status status = query.awaitTip()
                ? fates.await(block, FeedClient.TIP_WAIT)
                : accepted.deep() != null ? accepted.deep() : fates.now(block, accepted.repeat());
        call.respondJson(202, new Receipt(block.height(), block.hash(), status, intake.storedForMicros(block)));
    }

    private Intake.Accepted counted(ApiCall call, PostQuery query) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Arrival arrival = registrar.postBegins(call::clientHasLeft);
        boolean isAccepted = false;
        boolean willRetry = true;
        try {
            Intake.Accepted accepted = accept(call, query, arrival);
            registrar.postJudged(arrival);
            if (accepted.deep() == null && !copies.await(accepted.line())) {
                throw PostRefusals.oneCopy();
            }
            registrar.postAccepted(arrival, accepted.line().getLast());
            isAccepted = true;
            acceptSeconds.observe((System.nanoTime() - startNanos) / 1e9);
            outcomes.labelValues("accepted").inc();
            return accepted;
        } catch (ApiException e) {
            willRetry = e.retryable();
            if (PostRefusals.needsNoOffer(e.code())) {
                arrival.offers(null);
            }
            outcomes.labelValues(e.code()).inc();
            throw e;
        } finally {
            if (!isAccepted) {
                registrar.postFailed(arrival, willRetry);
            }
            arrival.close();
        }
    }

    private Intake.Accepted accept(ApiCall call, PostQuery query, Arrival arrival)
            throws IOException, InterruptedException {
        BodyForm form = BodyForm.of(call.header("Content-Type"));
        String length = call.header("Content-Length");
        long declaredBytes = length == null ? 0 : Long.parseLong(length);
        try (InputStream admitted = budget.admit(arrival.watch(call.body()), declaredBytes, form.weight)) {
            PushbackInputStream body = new PushbackInputStream(admitted, PostReader.PEEK_BYTES);
            BlockHeader first = length == null || declaredBytes > SMALL_BYTES ? PostReader.peek(form, body) : null;
            if (first != null) {
                try {
                    intake.requireTouchEarly(first, query, arrival);
                } catch (ApiException e) {
                    call.limitBody(REST_OF_REFUSED);
                    throw e;
                }
            }
            return intake.accept(reader.read(form, body, declaredBytes), query, arrival);
        } catch (MalformedBlockException | InvalidBlockException e) {
            throw ApiException.badRequest(String.valueOf(e.getMessage()));
        }
    }
}
