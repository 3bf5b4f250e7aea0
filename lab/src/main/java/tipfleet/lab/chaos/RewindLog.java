package tipfleet.lab.chaos;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.record.FaultLogWriter;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.lab.synthetic.SyntheticBlock;

/** Puts each rewind in the fault log. It excuses refusals only for so long, so that one which is stuck fails the run. */
record RewindLog(PublishLog posts, FaultLogWriter faults) implements Publisher.Listener {
    private static final List<String> SUBJECT = List.of("ledger-fork");
    private static final long EXCUSED_SECONDS = 60;

    @Override
    public void offering(SyntheticBlock block) {
        posts.offering(block);
    }

    @Override
    public void accepted(SyntheticBlock block, Duration posting, Duration stored) {
        posts.accepted(block, posting, stored);
    }

    @Override
    public Runnable rewinding() {
        faults.began(FaultKind.REWIND, SUBJECT);
        CompletableFuture<List<String>> over = new CompletableFuture<>();
        var _ = over.completeOnTimeout(SUBJECT, EXCUSED_SECONDS, TimeUnit.SECONDS)
                .thenAccept(faults::healing);
        return () -> over.complete(SUBJECT);
    }
}
