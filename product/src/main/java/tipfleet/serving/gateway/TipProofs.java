package tipfleet.serving.gateway;

import java.util.function.BooleanSupplier;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.control.TipPolls;

/** What a gateway needs of {@link TipPolls}, whose methods these are. */
public interface TipProofs {
    long ticket();

    PollResult latest();

    void onResult(Runnable listener);

    default void spaceAtLeast(long nanos) {}

    /** No poll is answered while a rewind founds its generation, so one that fails then says so. */
    static TipProofs of(TipPolls polls, BooleanSupplier rewinding) {
        return new TipProofs() {

            @Override
            public long ticket() {
                return polls.ticket();
            }

            @Override
            public PollResult latest() {
                PollResult result = polls.latest();
                return result.tip() == null && rewinding.getAsBoolean()
                        ? new PollResult(result.poll(), TipId.rewinding(0))
                        : result;
            }

            @Override
            public void spaceAtLeast(long nanos) {
                polls.spaceAtLeast(nanos);
            }

            @Override
            public void onResult(Runnable listener) {
                polls.onResult(listener);
            }
        };
    }
}
