package tipfleet.serving.gateway;

import tipfleet.protocol.poll.PollResult;
import tipfleet.runtime.control.TipPolls;
import tipfleet.runtime.control.Witnesses;

/** What a gateway needs of {@link TipPolls}, whose methods these are. */
public interface TipProofs {
    long ticket();

    PollResult latest();

    void onResult(Runnable listener);

    /** Where the gateway's links take their replicas' clocks. */
    Witnesses witnesses();

    /** Without leases, the gateway polls for every read. */
    static TipProofs of(TipPolls polls, boolean leases) {
        return new TipProofs() {
            @Override
            public Witnesses witnesses() {
                return leases ? polls : Witnesses.UNUSED;
            }

            @Override
            public long ticket() {
                return polls.ticket();
            }

            @Override
            public PollResult latest() {
                return polls.latest();
            }

            @Override
            public void onResult(Runnable listener) {
                polls.onResult(listener);
            }
        };
    }
}
