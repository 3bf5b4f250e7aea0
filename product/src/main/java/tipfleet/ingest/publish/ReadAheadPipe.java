package tipfleet.ingest.publish;

import java.io.IOException;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TransferQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.blockfile.BinaryBlock;
import tipfleet.storage.blockjson.BlockJson;

/** Reads a pipe on a thread of its own, as far ahead as one request can carry, or by one large block. One other thread takes from it. */
public final class ReadAheadPipe implements AutoCloseable {
    /** What the pipe gave. */
    public sealed interface Input {
        /**
         * A block.
         *
         * @param came when it left the pipe
         * @param pipeNanos how long the reader had waited for input by then
         */
        record Next(BlockJson.Exported block, long bytes, Instant came, long pipeNanos) implements Input {}

        record End() implements Input {}

        record Broken(Exception cause) implements Input {}
    }

    private final BlockPipe pipe;
    private final TransferQueue<Input> inputs = new LinkedTransferQueue<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Thread reader;

    public ReadAheadPipe(BlockPipe pipe) {
        this.pipe = pipe;
        reader = Thread.ofPlatform().name("reader").daemon().start(this::read);
    }

    /** Null if nothing comes in that time. */
    public @Nullable Input poll(long nanos) throws InterruptedException {
        Input input = inputs.poll(nanos, TimeUnit.NANOSECONDS);
        if (input instanceof Input.Next next) {
            waitingBytes.addAndGet(-next.bytes());
        }
        return input;
    }

    /** The blocks that the next polls will give at once. */
    public List<BlockJson.Exported> waiting() {
        return inputs.stream()
                .filter(Input.Next.class::isInstance)
                .map(next -> ((Input.Next) next).block())
                .toList();
    }

    /** Takes blocks until the input ends or pauses. */
    public Iterator<BlockJson.Exported> rest() {
        return Stream.generate(this::nextBeforePause)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .iterator();
    }

    public long readBytes() {
        return pipe.readBytes();
    }

    /** As {@link BlockPipe#readUpTo}, once all that was read has been taken. */
    public OptionalLong takenUpTo() {
        OptionalLong read = pipe.readUpTo();
        return inputs.isEmpty() ? read : OptionalLong.empty();
    }

    @Override
    public void close() {
        reader.interrupt();
    }

    private Optional<BlockJson.Exported> nextBeforePause() {
        try {
            return poll(BlockPipe.PAUSE.toNanos()) instanceof Input.Next next
                    ? Optional.of(next.block())
                    : Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    private void read() {
        try {
            pipe.readEach(this::handOver);
            inputs.add(new Input.End());
        } catch (IOException | RuntimeException e) {
            inputs.add(new Input.Broken(e));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void handOver(BlockJson.Exported block) throws InterruptedException {
        Input.Next next = new Input.Next(block, BinaryBlock.size(block.block()), Instant.now(), pipe.allWaitsNanos());
        if (waitingBytes.addAndGet(next.bytes()) < BranchBody.MAX_PACKED_BYTES
                && inputs.size() < BranchBody.MAX_BLOCKS) {
            inputs.add(next);
        } else {
            inputs.transfer(next);
        }
    }
}
