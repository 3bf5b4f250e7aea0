package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class ChannelFailuresTest {
    @Test
    void aBugThatEndsAConnectionIsLoggedWithItsStack() {
        assertThat(logAfter(new IllegalStateException("planted"))).contains("ERROR", "planted", "\tat ");
    }

    @Test
    void aPeerThatLeavesIsNotWorthALine() {
        assertThat(logAfter(new IOException("reset by peer"))).doesNotContain("reset by peer");
    }

    private static String logAfter(Throwable failure) {
        EmbeddedChannel channel = new EmbeddedChannel();
        new ServedConnection(channel);
        PrintStream standardError = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            channel.pipeline().fireExceptionCaught(failure);
        } finally {
            System.setErr(standardError);
        }
        assertThat(channel.isOpen()).isFalse();
        return log.toString(UTF_8);
    }
}
