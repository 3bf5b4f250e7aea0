package tipfleet.serving.etherscan;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcStep;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.TokenCall;
import tipfleet.serving.api.Tokens;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockName;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The actions {@code tokenbalance} and {@code tokensupply}, each of which is one call of a contract.
 *
 * @param header the REST query that finds the call's block
 */
record TokenAmount(TokenCall call, String header, @Nullable Long chainId) implements Route.Translated {
    static TokenAmount parse(TokenCall call, Form form) {
        BlockId block = form.block("tag", BlockId.Tag.LATEST);
        String header = block.equals(BlockId.Tag.LATEST)
                ? "/v1/tip"
                : "/v1/blocks/"
                        + (block instanceof BlockId.ByHeight(long height) ? Long.toString(height) : form.text("tag"));
        return new TokenAmount(call, header, form.chainId());
    }

    @Override
    public RpcStep firstStep() {
        return ChainCheck.before(new RpcStep.Get(header, (_, answer) -> callAt(answer.copy())), chainId);
    }

    private RpcStep callAt(Answer found) {
        JsonNode body = JsonMapper.shared().readTree(found.body().array());
        if (found.status() != Status.OK) {
            return new RpcStep.Done(Envelopes.error(body.at("/error/message").asString("")));
        }
        var block = new BlockName(
                body.at("/data/height").longValue(),
                Hash.parse(body.at("/data/hash").stringValue()));
        return new RpcStep.CallTokens(block, found, (_, tokens) -> amount(tokens));
    }

    /** A contract that gives no amount has not said 0. */
    private Answer amount(Tokens tokens) {
        JsonNode amount = tokens.fetchOne(call);
        if (amount.isMissingNode()) {
            return Envelopes.error("The upstream node keeps no state that old; give a newer tag");
        }
        return amount.isNull()
                ? Envelopes.error("The contract gives no such amount at that block")
                : new Answer(
                        Status.OK,
                        new JsonOut()
                                .raw(Envelopes.OK)
                                .text(amount.stringValue())
                                .raw("}")
                                .finish());
    }

    @Override
    public ByteBuffer refusal(Refused refused) {
        return Envelopes.refusal(refused);
    }

    @Override
    public String label() {
        return "etherscan_token";
    }
}
