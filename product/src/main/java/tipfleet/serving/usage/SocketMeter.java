package tipfleet.serving.usage;

import io.netty.util.AttributeKey;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;

/** Meters the calls of one WebSocket, whose client was settled when it opened. Its event loop owns it. */
public record SocketMeter(RequestMeter meter, Client client, Sender sender) {
    /** The port sets it on every channel that it upgrades. */
    public static final AttributeKey<SocketMeter> OF_CHANNEL = AttributeKey.valueOf("meter");

    /** An answerer that bills each call, and passes it on only if the quota allows. */
    public BiConsumer<Call, Recipient> before(BiConsumer<Call, Recipient> answerer, Bill.Kind kind) {
        return (call, recipient) -> {
            Bill bill = meter.open(client, sender, call, kind, call.deadline().arrivedNanos());
            Recipient billed = new Billed(bill, meter, recipient);
            if (bill.admit()) {
                answerer.accept(call.tracedBy(bill), billed);
            } else {
                billed.refused(Bill.OVER_QUOTA);
            }
        };
    }

    private record Billed(Bill bill, RequestMeter meter, Recipient recipient) implements Recipient {
        @Override
        public boolean isWaiting() {
            return recipient.isWaiting();
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {
            bill.answered(answer.status(), answer.body());
            recipient.answered(tip, answer);
        }

        @Override
        public void refused(Refused refused) {
            meter.metrics.refused(refused);
            bill.unanswered(refused.code());
            recipient.refused(refused);
        }
    }
}
