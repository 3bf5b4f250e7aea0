package tipfleet.serving.api;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.Lookup;
import tipfleet.serving.query.PaymentsRead;

/** All of a block's payments and transfers in one answer, which is made in {@link ResultPart}s if it is large. */
record PaymentsRoute(PaymentsRead read) implements Route.Query<PaymentsRead.Part> {
    static Route parse(RestTarget target) {
        BlockId block = target.key("block", Parameters::blockId);
        target.requireNoParameters();
        return new PaymentsRoute(new PaymentsRead(block, 0));
    }

    @Override
    public Answer answer(ChainView chain, String position, Bodies bodies) {
        ResultPart resumed = position.isEmpty() ? null : ResultPart.parse(position);
        Lookup<PaymentsRead.Part> found = resumed == null
                ? read.run(chain)
                : new PaymentsRead(read.block(), resumed.firstIndex()).run(chain.resumedAt(resumed.block()));
        return bodies.answer(found, chain, part -> {
            JsonOut json = resumed == null
                    ? open(part.block(), chain.at(), bodies.beginData(chain.servedTip()))
                    : new JsonOut();
            items(part, json);
            if (part.endIndex() == part.block().transactionCount()) {
                return new Answer(Status.OK, json.raw("]}}").finish());
            }
            ResultPart next = new ResultPart(BlockName.of(part.block()), part.endIndex());
            return new Answer(
                    Status.PARTIAL, Turn.end(json, next.toString(), true).finish());
        });
    }

    private static JsonOut open(BlockHeader block, @Nullable BlockHeader at, JsonOut json) {
        json.raw("{\"blockHeight\":").number(block.height());
        json.raw(",\"blockHash\":").hex(block.hash());
        return (at == null ? json : RestObjects.asOf(BlockName.of(at), json)).raw(",\"items\":[");
    }

    private static void items(PaymentsRead.Part part, JsonOut json) {
        for (PaymentsRead.Payment each : part.items()) {
            RestObjects.openTransfer(each.transfer(), json.separate());
            json.raw(",\"transactionHash\":").hex(each.transaction());
            json.raw(",\"index\":").number(each.index());
            json.raw(",\"position\":").raw(String.valueOf(each.position())).raw("}");
        }
    }
}
