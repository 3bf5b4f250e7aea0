package tipfleet.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.runtime.net.Transport;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.ArchiveRefusedException;
import tipfleet.storage.archive.ObjectStore;

/**
 * Serves a store as the bucket {@link #BUCKET}, with as much of S3 as the product uses. It checks no signature, so whoever
 * reaches its port may read and write. {@code /requests} gives the owner's counts, and those of its {@link BucketHabits}.
 */
public final class S3Server implements AutoCloseable {
    public static final String BUCKET = "aged";

    private static final String ROOT = "/" + BUCKET + "/";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Pattern RANGE = Pattern.compile("bytes=([0-9]+)-([0-9]+)");
    private static final List<Stray> STRAYS = List.of(Stray.values());
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A store that can give some ranges with no wait and little work, and so on the server's loops. */
    public interface Immediate {
        Optional<byte[]> getAtOnce(String key, long offset, int length);
    }

    private enum Stray {
        INTERNAL_ERROR,
        BAD_GATEWAY,
        SLOW_DOWN,
        BROKEN_ANSWER
    }

    private final ObjectStore archive;
    private final Supplier<String> counts;
    private volatile BucketHabits habits = BucketHabits.PERFECT;
    private final PrefixLimits limits = new PrefixLimits();
    private volatile int longestRead = Integer.MAX_VALUE;
    private final EventLoopGroup loops =
            Transport.eventLoops("s3", Runtime.getRuntime().availableProcessors());
    private final Channel listener;

    /** Making a part takes up to a second of a core, for which a virtual thread would keep its carrier from the short reads. */
    private final ExecutorService workers =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    private final LongAdder cpuNanos = new LongAdder();
    private final LongAdder sentBytes = new LongAdder();
    private final LongAdder throttled = new LongAdder();
    private final LongAdder strays = new LongAdder();

    public S3Server(ObjectStore archive, Supplier<String> counts, InetSocketAddress address) throws IOException {
        this.archive = archive;
        this.counts = counts;
        listener = Transport.bind(
                loops,
                address,
                channel -> channel.pipeline()
                        .addLast(new HttpServerCodec(), new HttpObjectAggregator(Integer.MAX_VALUE), new Requests()));
    }

    public void setHabits(BucketHabits next) {
        habits = next;
    }

    /** A read of more bytes of an object gets only so many, and then its connection closes. */
    public void cutObjectsAfter(int bytes) {
        longestRead = bytes;
    }

    /** How a node reaches it, with a file of made-up keys in that folder. */
    public ArchiveLocation location(Path folder) throws IOException {
        Path keys = Files.writeString(
                folder.resolve("keys"), "[default]\naws_access_key_id = any\naws_secret_access_key = any\n");
        return ArchiveLocation.s3("s3://" + BUCKET, url(), "us-east-1", keys);
    }

    /** Of the threads that wait for the store. */
    public long cpuNanos() {
        return cpuNanos.sum();
    }

    /** Lines that count the requests which its habits have spoiled. */
    public String troubles() {
        return "throttled: %s\nstray errors: %s\n".formatted(throttled, strays);
    }

    public long sentBytes() {
        return sentBytes.sum();
    }

    public URI url() {
        var address = (InetSocketAddress) listener.localAddress();
        return URI.create("http://" + address.getHostString() + ":" + address.getPort());
    }

    @Override
    public void close() {
        Transport.stop(loops);
        workers.shutdown();
    }

    private record Answer(int status, ByteBuffer body, Map<String, Object> headers) {
        static final Answer DONE = new Answer(200, "");
        static final Answer ABSENT = error(404, "NoSuchKey", "");
        static final Answer SLOW_DOWN = error(503, "SlowDown", "Please reduce your request rate.");

        Answer(int status, String text) {
            this(status, ByteBuffer.wrap(text.getBytes(UTF_8)), Map.of());
        }

        static Answer error(int status, String code, String message) {
            return new Answer(
                    status,
                    "<Error><Code>%s</Code><Message>%s</Message></Error>"
                            .formatted(code, message.replaceAll("[<>&]", " ")));
        }

        FullHttpResponse toResponse() {
            var response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
            response.headers().set("Content-Length", body.remaining());
            headers.forEach(response.headers()::set);
            return response;
        }
    }

    private record Range(long first, int length) {
        static @Nullable Range of(HttpRequest call) {
            Matcher range = RANGE.matcher(call.headers().get(HttpHeaderNames.RANGE, ""));
            if (!range.matches()) {
                return null;
            }
            long first = Long.parseLong(range.group(1));
            return new Range(first, Math.toIntExact(Long.parseLong(range.group(2)) + 1 - first));
        }

        Answer answer(byte[] bytes) {
            return bytes.length == 0
                    ? Answer.error(416, "InvalidRange", "")
                    : new Answer(
                            206,
                            ByteBuffer.wrap(bytes),
                            Map.of("Content-Range", "bytes " + first + "-" + (first + bytes.length - 1) + "/*"));
        }
    }

    private final class Requests extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest call) {
            BucketHabits now = habits;
            RandomGenerator random = ThreadLocalRandom.current();
            long dueNanos = System.nanoTime() + now.waitNanos(random);
            String key = call.uri().startsWith(ROOT) ? call.uri().substring(ROOT.length()) : null;
            Stray stray = key != null && random.nextDouble() < now.strayShare()
                    ? STRAYS.get(random.nextInt(STRAYS.size()))
                    : null;
            strays.add(stray == null ? 0 : 1);
            Consumer<Answer> reply = answer -> {
                int mostBytes = stray == Stray.BROKEN_ANSWER
                        ? answer.body().remaining() / 2
                        : call.uri().contains("?") ? Integer.MAX_VALUE : longestRead;
                sentBytes.add(answer.body().remaining());
                context.executor()
                        .schedule(
                                () -> send(context, answer.toResponse(), mostBytes),
                                dueNanos - System.nanoTime(),
                                TimeUnit.NANOSECONDS);
            };
            Optional<Answer> known = key == null
                    ? Optional.empty()
                    : refusal(call, key, now, stray).or(() -> immediate(call, key));
            byte[] content = ByteBufUtil.getBytes(call.content());
            known.ifPresentOrElse(
                    reply,
                    () -> workers.execute(() -> {
                        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
                        Answer answer = answerOrError(call, content);
                        cpuNanos.add(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
                        reply.accept(answer);
                    }));
        }

        private static void send(ChannelHandlerContext context, FullHttpResponse response, int mostBytes) {
            boolean isCut = response.content().readableBytes() > mostBytes;
            if (isCut) {
                response.content().writerIndex(mostBytes);
            }
            var _ = context.writeAndFlush(response)
                    .addListener(isCut ? ChannelFutureListener.CLOSE : ChannelFutureListener.CLOSE_ON_FAILURE);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            ChannelFailures.logAndClose(context, cause);
        }
    }

    private Optional<Answer> refusal(HttpRequest call, String key, BucketHabits now, @Nullable Stray stray) {
        boolean isRead = call.method().equals(HttpMethod.GET) || call.method().equals(HttpMethod.HEAD);
        if (isRead
                && now.readsPerPrefix() > 0
                && !limits.allows(now.prefix(key), now.readsPerPrefix(), System.nanoTime())) {
            throttled.increment();
            return Optional.of(Answer.SLOW_DOWN);
        }
        return switch (stray) {
            case INTERNAL_ERROR -> Optional.of(Answer.error(500, "InternalError", ""));
            case BAD_GATEWAY -> Optional.of(new Answer(502, ""));
            case SLOW_DOWN -> Optional.of(Answer.SLOW_DOWN);
            case BROKEN_ANSWER -> Optional.empty();
            case null -> Optional.empty();
        };
    }

    private Optional<Answer> immediate(HttpRequest call, String key) {
        Range range = Range.of(call);
        return range != null && archive instanceof Immediate store
                ? store.getAtOnce(key, range.first(), range.length()).map(range::answer)
                : Optional.empty();
    }

    private Answer answerOrError(HttpRequest call, byte[] content) {
        try {
            return answer(call, content);
        } catch (ArchiveRefusedException e) {
            return Answer.error(403, "InvalidObjectState", String.valueOf(e.getMessage()));
        } catch (IllegalArgumentException e) {
            return Answer.error(400, "InvalidRequest", e.toString());
        } catch (IOException | RuntimeException e) {
            return Answer.error(500, "InternalError", e.toString());
        }
    }

    private Answer answer(HttpRequest call, byte[] content) throws IOException {
        var target = new QueryStringDecoder(call.uri());
        if (!target.path().startsWith(ROOT)) {
            return target.path().equals("/requests")
                    ? new Answer(200, counts.get() + troubles())
                    : Answer.error(404, "NoSuchBucket", "");
        }
        String key = target.path().substring(ROOT.length());
        return switch (call.method().name()) {
            case "GET" -> key.isEmpty() ? list(target.parameters()) : get(call, key);
            case "HEAD" -> stat(key);
            case "PUT" -> put(call, key, content);
            case "DELETE" -> {
                archive.delete(key, TIMEOUT);
                yield Answer.DONE;
            }
            default -> Answer.error(405, "MethodNotAllowed", "");
        };
    }

    private Answer get(HttpRequest call, String key) throws IOException {
        Range range = Range.of(call);
        return (range == null
                        ? archive.get(key, TIMEOUT).map(bytes -> new Answer(200, ByteBuffer.wrap(bytes), Map.of()))
                        : archive.get(key, range.first(), range.length(), TIMEOUT)
                                .map(range::answer))
                .orElse(Answer.ABSENT);
    }

    private Answer stat(String key) throws IOException {
        return archive.stat(key, TIMEOUT)
                .map(object -> new Answer(
                        200,
                        ByteBuffer.allocate(0),
                        Map.of("Content-Length", object.sizeBytes(), "Last-Modified", Date.from(object.modified()))))
                .orElse(Answer.ABSENT);
    }

    private Answer put(HttpRequest call, String key, byte[] content) throws IOException {
        if (call.headers().contains("If-None-Match")) {
            archive.putIfAbsent(key, content, TIMEOUT);
        } else {
            archive.put(key, content, TIMEOUT);
        }
        return Answer.DONE;
    }

    /** The product asks for a page at most, and goes on after its last key. So no listing is ever cut short. */
    private Answer list(Map<String, List<String>> query) throws IOException {
        UnaryOperator<String> value =
                name -> query.getOrDefault(name, List.of("")).getFirst();
        return new Answer(
                200,
                archive
                        .list(
                                value.apply("prefix"),
                                query.containsKey("start-after") ? value.apply("start-after") : null,
                                Integer.parseInt(value.apply("max-keys")),
                                TIMEOUT)
                        .stream()
                        .map(object ->
                                "<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified></Contents>"
                                        .formatted(object.key(), object.sizeBytes(), object.modified()))
                        .collect(Collectors.joining(
                                "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>")));
    }
}
