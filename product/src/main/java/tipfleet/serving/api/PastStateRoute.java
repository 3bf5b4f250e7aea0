package tipfleet.serving.api;

import java.util.List;
import java.util.function.Function;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.Read;
import tipfleet.serving.query.StateAsOf;

/** A query of accounts with {@code height=}, whose answer says which block that was. */
record PastStateRoute<T>(Route.Rest<StateAsOf<T>> query) implements Route.Rest<StateAsOf<T>> {
    /** The query that the function makes for the block in the parameters, or for the tip if they have none. */
    static <T> Route of(Parameters parameters, Function<BlockId, Route.Rest<StateAsOf<T>>> queryAt) {
        BlockId asked = parameters.get("height", Parameters::blockId);
        return asked == null ? queryAt.apply(BlockId.Tag.LATEST) : new PastStateRoute<>(queryAt.apply(asked));
    }

    @Override
    public Read<StateAsOf<T>> read() {
        return query.read();
    }

    @Override
    public Object form() {
        return List.of(query.form(), getClass());
    }

    @Override
    public void render(StateAsOf<T> found, JsonOut json) {
        query.render(found, json);
        RestObjects.addAsOf(BlockName.of(found.block()), json);
    }

    @Override
    public Gated pinnedTo(BlockName at) {
        throw new IllegalArgumentException("at: not allowed together with height");
    }
}
