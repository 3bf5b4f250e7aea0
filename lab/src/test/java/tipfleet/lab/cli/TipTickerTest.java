package tipfleet.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.net.Mappers;

class TipTickerTest {
    private static final FleetView HEALTHY = view("");
    private static final FleetView NO_FEED = view("{\"code\": \"no_feed\", \"message\": \"no feed is connected\"}");

    private final TipTicker ticker = new TipTicker();

    @Test
    void anAlarmThatEndsWithTheStartIsNeverShown() {
        assertThat(ticker.lines(NO_FEED, true)).isEmpty();
        assertThat(ticker.lines(HEALTHY, false)).isEmpty();
    }

    @Test
    void anAlarmThatOutlastsTheStartIsShownOnce() {
        ticker.lines(NO_FEED, true);

        assertThat(ticker.lines(NO_FEED, false)).singleElement().asString().endsWith("!    no feed is connected");
        assertThat(ticker.lines(NO_FEED, false)).isEmpty();
    }

    private static FleetView view(String alarms) {
        return Mappers.JSON.readValue("{\"blocks\": [], \"alarms\": [" + alarms + "]}", FleetView.class);
    }
}
