package tipfleet.serving.usage;

import io.github.bucket4j.Bucket;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tipfleet.serving.api.Route;
import tipfleet.serving.rpc.Request;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** Describes each slow request in one line of JSON, in which a client's text can be nothing but a string. Any thread may use it. */
public final class SlowLog {
    /** When the fleet is slow every request is, and writing about them must not make it slower. */
    static final int LINES_PER_SECOND = 20;

    private static final int MAX_TEXT = 128;
    private static final int MAX_METHODS = 5;

    private static final JsonMapper JSON =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    private final long slowNanos;
    private final Consumer<String> log;
    private final AtomicLong skipped = new AtomicLong();
    private final Bucket lines = Bucket.builder()
            .withNanosecondPrecision()
            .addLimit(limit -> limit.capacity(LINES_PER_SECOND).refillGreedy(LINES_PER_SECOND, Duration.ofSeconds(1)))
            .build();

    public SlowLog(Duration slow, Consumer<String> log) {
        slowNanos = slow.toNanos();
        this.log = log;
    }

    void offer(Bill bill, String outcome, long totalNanos) {
        if (totalNanos < slowNanos) {
            return;
        }
        if (!lines.tryConsume(1)) {
            skipped.incrementAndGet();
            return;
        }
        Map<String, Object> line = new LinkedHashMap<>();
        if (bill.sender.id() != null) {
            line.put("id", cut(bill.sender.id()));
        }
        line.put("client", cut(bill.client().name()));
        // The query may hold a key.
        line.put("path", cut(bill.call.target().split("\\?", 2)[0]));
        if (bill.call.isRpc()
                || (bill.call.route() instanceof Route.Translated
                        && !bill.call.body().isEmpty())) {
            List<Request.Entry> calls = Request.parse(bill.call.body().array()).entries();
            line.put("calls", calls.size());
            line.put("methods", methodsOf(calls));
        }
        line.put("outcome", outcome);
        line.put("replicas", bill.waits.replicas());
        line.put("ms", bill.waits.millis(totalNanos));
        long unlogged = skipped.getAndSet(0);
        if (unlogged > 0) {
            line.put("skipped", unlogged);
        }
        log.accept(JSON.writeValueAsString(line));
    }

    private static List<String> methodsOf(List<Request.Entry> entries) {
        return entries.stream()
                .map(entry -> entry instanceof Request.Call call ? cut(call.method()) : "(malformed)")
                .distinct()
                .limit(MAX_METHODS)
                .toList();
    }

    private static String cut(String text) {
        return text.length() <= MAX_TEXT ? text : text.substring(0, MAX_TEXT) + "...";
    }
}
