package tipfleet.serving.etherscan;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.api.RestAbsence;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcStep;
import tipfleet.serving.api.Status;
import tipfleet.serving.query.Absence;
import tipfleet.serving.query.BlockAtTimeRead;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainIdRead;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.Lookup;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.serving.query.ReadLimitException;

/** An action that a replica answers from the tip. */
record ActionQuery<T>(ActionRead<T> read) implements Route.Query<T> {
    @Override
    public Answer answer(ChainView chain, String position, Bodies bodies) {
        if (read.chainId() != null && !isChain(read.chainId(), chain)) {
            return Envelopes.otherChain();
        }
        try {
            return switch (read.run(chain)) {
                case Lookup.Found<T>(T found) -> {
                    JsonOut json = new JsonOut().raw(Envelopes.OK);
                    read.renderer().accept(new ActionResults(chain, json), found);
                    yield new Answer(Status.OK, json.raw("}").finish());
                }
                case Lookup.Absent<T>(Absence why) ->
                    Envelopes.error(
                            read.inner() instanceof BlockAtTimeRead
                                    ? "No closest block found"
                                    : RestAbsence.of(why, chain).message() + searched(why, chain));
            };
        } catch (ReadLimitException e) {
            return Envelopes.error(Envelopes.SMALLER + e.getMessage());
        } catch (NumberedPage.BeforeFirstBlockException _) {
            long first = chain.firstHeight();
            return Envelopes.error("History begins at block " + first + "; give startblock=" + first
                    + ", or for logs fromBlock=" + first);
        }
    }

    @Override
    public @Nullable BiFunction<@Nullable BlockName, Answer, RpcStep> completion() {
        return read.listsTokens() ? TokenFields::complete : null;
    }

    @Override
    public Answer notIndexed(String message, Bodies bodies) {
        return Envelopes.error(message);
    }

    @Override
    public Answer askForLess(Bodies bodies) {
        return Envelopes.error(Envelopes.SMALLER + OutOfTimeException.MESSAGE);
    }

    private static String searched(Absence why, ChainView chain) {
        return why == Absence.UNKNOWN_TRANSACTION && chain.firstHeight() > 0
                ? " from block " + chain.firstHeight() + " on"
                : "";
    }

    private static boolean isChain(long id, ChainView chain) {
        try {
            return ChainIdRead.parse(chain.member(chain.tip()).chainId()).equals(BigInteger.valueOf(id));
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    @Override
    public ByteBuffer refusal(Refused refused) {
        return Envelopes.refusal(refused);
    }
}
