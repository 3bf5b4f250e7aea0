package tipfleet.lab.cli;

import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.FleetView;

/**
 * Turns views of a fleet into the lines that {@code up} prints as the tip moves.
 *
 * <pre>
 * 12:00:04  *    41  0x6c0f11a2  5 of 5 serving
 * 12:00:06  |\   fork after 39: abandons 40, 41
 * 12:00:06  *    42  0x93b7d0e5  5 of 5 serving
 * </pre>
 */
final class TipTicker {
    private List<FleetView.Block> shownChain = List.of();
    private List<FleetView.Alarm> shownAlarms = List.of();
    private @Nullable String shownTip;

    /** What has changed since the last view. An alarm of a fleet that is starting is shown only if it outlasts the start. */
    List<String> lines(FleetView view, boolean starting) {
        List<String> lines = new ArrayList<>();
        List<Hash> offChain = view.blocks().stream()
                .filter(block -> !block.onTipChain())
                .map(FleetView.Block::hash)
                .toList();
        List<Long> abandoned = shownChain.stream()
                .filter(block -> offChain.contains(block.hash()))
                .map(FleetView.Block::height)
                .toList();
        if (!abandoned.isEmpty()) {
            String heights =
                    String.join(", ", abandoned.stream().map(String::valueOf).toList());
            lines.add("|\\   fork after %d: abandons %s".formatted(abandoned.getFirst() - 1, heights));
        }
        shownChain = view.blocks().stream().filter(FleetView.Block::onTipChain).toList();

        String tip = describeTip(view);
        if (tip != null && !Objects.equals(tip, shownTip)) {
            lines.add(tip);
        }
        shownTip = tip;
        List<FleetView.Alarm> alarms = starting ? List.of() : view.alarms();
        alarms.stream()
                .filter(alarm ->
                        shownAlarms.stream().noneMatch(shown -> shown.code().equals(alarm.code())))
                .forEach(alarm -> lines.add("!    " + alarm.message()));
        shownAlarms = alarms;

        LocalTime now = LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.SECONDS);
        return lines.stream().map(line -> "%tT  %s".formatted(now, line)).toList();
    }

    private static @Nullable String describeTip(FleetView view) {
        FleetView.TipView tip = view.tip();
        return tip == null
                ? null
                : "*    %d  %s  %d of %d serving"
                        .formatted(
                                tip.height(),
                                tip.hash().abbreviated(),
                                view.count(ReplicaState.SERVING),
                                view.replicas().size());
    }
}
