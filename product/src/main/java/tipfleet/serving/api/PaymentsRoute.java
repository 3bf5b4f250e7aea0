package tipfleet.serving.api;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.query.AccountSet;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.Lookup;
import tipfleet.serving.query.PaymentsRead;

/** A block's payments and transfers, or those of the accounts that were posted, in one answer, which is made in {@link ResultPart}s if it is large. */
record PaymentsRoute(PaymentsRead read) implements Route.Query<PaymentsRead.Part> {
    static Route parse(RestTarget target) {
        BlockId block = target.key("block", Parameters::blockId);
        target.requireNoParameters();
        Bytes posted = target.posted();
        return new PaymentsRoute(
                new PaymentsRead(block, posted == null ? AccountSet.EVERY : PostedAccounts.parse(posted), 0));
    }

    @Override
    public Answer answer(ChainView chain, String position, Bodies bodies) {
        ResultPart resumed = position.isEmpty() ? null : ResultPart.parse(position);
        Lookup<PaymentsRead.Part> found = resumed == null
                ? read.run(chain)
                : new PaymentsRead(read.block(), read.accounts(), resumed.firstIndex())
                        .run(chain.resumedAt(resumed.block()));
        return bodies.answer(found, chain, part -> {
            JsonOut json = resumed == null
                    ? open(part.block(), chain.at(), bodies.beginData(chain.servedTip()))
                    : new JsonOut();
            part.items().forEach(each -> item(each, json.separate()));
            if (part.endsBlock()) {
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

    static JsonOut item(PaymentsRead.Payment payment, JsonOut json) {
        RestObjects.openTransfer(payment.transfer(), json);
        json.raw(",\"transactionHash\":").hex(payment.transaction());
        json.raw(",\"index\":").number(payment.index());
        return json.raw(",\"position\":")
                .raw(String.valueOf(payment.position()))
                .raw("}");
    }
}
