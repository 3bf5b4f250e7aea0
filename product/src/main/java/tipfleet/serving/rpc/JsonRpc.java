package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.REFUSED;

import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.rpc.Request.Call;
import tipfleet.serving.rpc.Request.Entry;
import tipfleet.serving.rpc.Request.Malformed;

/** Answers {@code POST /rpc}. It keeps no state and has no settings, so two replicas cannot differ. */
public final class JsonRpc implements RpcHandler {
    @Override
    public Reply answer(byte[] body, Admitted admitted) {
        Request request = Request.parse(body);
        Replies replies = new Replies(request.batch());
        Methods methods = new Methods(
                new ChainView(admitted), replies.results, request.entries().size() == 1);
        boolean namesBlock = false;
        for (Entry entry : request.entries()) {
            switch (entry) {
                case Malformed malformed -> replies.error(malformed.id(), malformed.error());
                case Call call when call.isNotification() -> {}
                case Call call -> {
                    replies.result(call, () -> methods.call(call.method(), call.params()));
                    namesBlock = true;
                }
            }
        }
        byte[] bytes = replies.finish();
        return new Reply(bytes.length == 0 ? 204 : 200, namesBlock, bytes);
    }

    @Override
    public byte[] refuse(byte[] body, String message) {
        Request request = Request.parse(body);
        RpcException refusal = new RpcException(REFUSED, message);
        Replies replies = new Replies(request.batch());
        for (Entry entry : request.entries()) {
            if (!entry.isNotification()) {
                replies.error(entry.id(), refusal);
            }
        }
        return replies.finish();
    }
}
