package tipfleet.serving.api;

import java.util.List;
import tipfleet.serving.query.EventsRead;
import tipfleet.serving.query.LogPattern;
import tipfleet.serving.query.Page;
import tipfleet.serving.query.Placed;
import tipfleet.storage.ethereum.JsonSpan;

/** A page of logs. */
record LogsRoute(EventsRead<JsonSpan> read) implements Route.Rest<Page<Placed<JsonSpan>>> {
    /** The ledger's own fields win over published ones of these names. */
    private static final List<String> OWN =
            List.of("transactionHash", "position", "blockHeight", "blockHash", "blockTime", "index");

    static Route parse(RestTarget target) {
        Parameters parameters = target.listParameters("address", "topic0", "topic1", "topic2", "topic3");
        LogPattern pattern = parameters.logPattern();
        return new LogsRoute(new EventsRead<>(pattern, parameters.newestFirst(pattern.list())));
    }

    @Override
    public void render(Page<Placed<JsonSpan>> found, JsonOut json) {
        RestObjects.page(found, LogsRoute::item, json);
    }

    private static void item(Placed<JsonSpan> log, JsonOut json) {
        String separator = "{";
        for (JsonSpan.Entries field = log.item().members(); field.next(); ) {
            if (field.indexIn(OWN) < 0) {
                json.raw(separator).raw(field.whole());
                separator = ",";
            }
        }
        RestObjects.endAt(log, json);
    }
}
