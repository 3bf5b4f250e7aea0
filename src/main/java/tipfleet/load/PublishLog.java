package tipfleet.load;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.ledger.BlockHeader;
import tipfleet.record.Publication;
import tipfleet.record.RecordClock;
import tipfleet.record.RecordWriter;
import tipfleet.report.Line;
import tipfleet.synthetic.Publisher;
import tipfleet.synthetic.SyntheticBlock;

/** Notes when the feed accepts each block: in the results, for the tip lag, and in the record if there is one. */
public record PublishLog(Consumer<Line> results, @Nullable RecordWriter record) implements Publisher.Listener {
    @Override
    public void offering(SyntheticBlock block) {
        if (record != null) {
            record.published(block.header(), Publication.Stage.OFFERED);
        }
    }

    @Override
    public void accepted(SyntheticBlock block) {
        BlockHeader header = block.header();
        results.accept(new Line.Accepted(
                RecordClock.nowMicros(),
                block.sequence(),
                header.height(),
                header.hash(),
                header.parent(),
                block.fork()));
        if (record != null) {
            record.published(header, Publication.Stage.ACCEPTED);
        }
    }
}
