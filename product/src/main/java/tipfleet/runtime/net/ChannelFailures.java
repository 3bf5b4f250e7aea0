package tipfleet.runtime.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.timeout.ReadTimeoutException;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.LogLimiter;

/** What a handler does with an exception that ends its connection. */
public final class ChannelFailures {
    private static final Logger LOG = LoggerFactory.getLogger(ChannelFailures.class);

    /** Anyone who can connect can send bytes that do not decode. */
    private static final LogLimiter BAD_BYTES = new LogLimiter(Duration.ofSeconds(1));

    private ChannelFailures() {}

    public static void logAndClose(ChannelHandlerContext context, Throwable cause) {
        log(context, cause);
        context.close();
    }

    /** A peer that leaves or falls silent is ordinary. Anything else is its bad bytes, or else a bug of ours. */
    public static void log(ChannelHandlerContext context, Throwable cause) {
        Object peer = context.channel().remoteAddress();
        switch (cause) {
            case IOException _, ReadTimeoutException _, PrematureChannelClosureException _ -> {}
            case DecoderException _ -> {
                if (BAD_BYTES.allows()) {
                    LOG.warn("closing the connection with {}: {}", peer, cause.toString());
                }
            }
            default -> LOG.error("closing the connection with {}", peer, cause);
        }
    }
}
