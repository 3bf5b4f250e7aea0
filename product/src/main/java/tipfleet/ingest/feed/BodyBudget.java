package tipfleet.ingest.feed;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.FairBudget;

/**
 * Bounds the heap by bounding the request bytes that are being turned into blocks at any moment. A request that does
 * not fit is refused rather than queued, so nobody holds part of the budget while waiting for more.
 */
final class BodyBudget {
    /** What a request costs before its first byte, which also bounds how many there are. */
    private static final long MIN_COST_BYTES = 1_000_000;

    /** Ordinary blocks get through beside one request of the largest size. */
    private static final long SPARE_BYTES = 64_000_000;

    private final long maxRequestBytes;
    private final FairBudget budget;

    BodyBudget(long maxRequestBytes) {
        this.maxRequestBytes = maxRequestBytes;
        budget = new FairBudget(maxRequestBytes + SPARE_BYTES);
    }

    /**
     * Meters a body. Closing the result returns its share of the budget, and leaves the body open.
     *
     * @param declaredBytes its Content-Length, or 0
     * @param weight how many bytes of JSON each of its bytes stands for
     */
    InputStream admit(InputStream body, long declaredBytes, int weight) {
        Metered metered = new Metered(body, weight);
        metered.reserve(declaredBytes);
        return metered;
    }

    private final class Metered extends InputStream {
        private final InputStream body;
        private final int weight;

        /** Publishers have credentials, so all count as one client. */
        private final FairBudget.Holding reserved = budget.holdingOf(InetAddress.getLoopbackAddress());

        private long readBytes;

        Metered(InputStream body, int weight) {
            this.body = body;
            this.weight = weight;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = body.read(buffer, offset, length);
            readBytes += Math.max(count, 0);
            reserve(readBytes);
            return count;
        }

        @Override
        public void close() {
            reserved.close();
        }

        void reserve(long bodyBytes) {
            if (bodyBytes > maxRequestBytes / weight) {
                throw new ApiException(
                        413, "too_large", "the body is over the limit of " + maxRequestBytes / weight + " bytes");
            }
            if (!reserved.tryGrowTo(Math.max(MIN_COST_BYTES, bodyBytes * weight))) {
                throw new ApiException(429, "feed_busy", "the feed is reading other large blocks; retry");
            }
        }
    }
}
