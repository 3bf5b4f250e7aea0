package tipfleet.serving.etherscan;

import java.nio.ByteBuffer;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.api.Status;

/** The three shapes of a reply. Only a true empty list has the status 0 and an array, so nothing else can pass for one. */
final class Envelopes {
    static final String OK = "{\"status\":\"1\",\"message\":\"OK\",\"result\":";
    static final String SMALLER = "Please select a smaller result dataset: ";

    private Envelopes() {}

    /** Starts again, and writes all but the closing brace. */
    static void none(String message, JsonOut json) {
        json.begin().raw("{\"status\":\"0\",\"message\":").text(message).raw(",\"result\":[]");
    }

    static Answer error(String message) {
        return new Answer(Status.OK, notOk("Error! " + message));
    }

    static Answer otherChain() {
        return error("Missing or unsupported chainid parameter: this fleet serves another chain");
    }

    static ByteBuffer refusal(Refused refused) {
        String code = refused.code() + ": ";
        return notOk("Error! " + (refused.message().startsWith(code) ? "" : code) + refused.message());
    }

    private static ByteBuffer notOk(String result) {
        return new JsonOut()
                .raw("{\"status\":\"0\",\"message\":\"NOTOK\",\"result\":")
                .text(result)
                .raw("}")
                .finish();
    }
}
