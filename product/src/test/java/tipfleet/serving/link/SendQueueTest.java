package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import tipfleet.serving.admission.CallQueue;

class SendQueueTest {
    private static final int OFFERED = 100;

    private final SendQueue<CallQueue.Entry> queue = new SendQueue<>();
    private long nowNanos;
    private int sent;

    @Test
    void lagIsAnOverloadOnlyOnABusyHost() {
        assertThat(roomAfter(10, false, 100)).isEqualTo(OFFERED);
        assertThat(roomAfter(10, true, 100)).isLessThan(OFFERED / 10);
    }

    @Test
    void windowOfTheLastReleaseIsReadAsThatOfAnEasyHost() {
        assertThat(LinkWindow.read(Unpooled.copyInt(1, 2, 3))).isEqualTo(new LinkWindow(1, 2, 3, 0, false, 0));
    }

    private int roomAfter(int seconds, boolean busy, int lagMillis) {
        int settled = sent;
        queue.set(new LinkWindow(settled, OFFERED, 0, 1, busy, 0), 0, lagMillis * MILLISECOND, nowNanos);
        for (long end = nowNanos + seconds * SECOND; nowNanos < end; nowNanos += 10 * MILLISECOND) {
            queue.expire(nowNanos);
        }
        for (; queue.hasRoom(nowNanos); sent++) {
            queue.sent(nowNanos);
        }
        return sent - settled;
    }
}
