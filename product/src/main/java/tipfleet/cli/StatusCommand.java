package tipfleet.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.control.FleetText;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.net.Mappers;

@Command(
        name = "status",
        description =
                "Show the tip, the replicas and the coordinators, and any alarm. The exit status is 3 if there is one.")
final class StatusCommand implements Callable<Integer> {
    private static final int EXIT_ALARM = 3;

    @Mixin
    private AdminOptions fleet;

    @Option(names = "--all", description = "List the serving replicas too, however many there are.")
    private boolean all;

    @Option(names = "--json", description = "Print the body of GET /v1/fleet instead.")
    private boolean json;

    private boolean alarmed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        fleet.run(admin -> {
            FleetView view = admin.fleet();
            alarmed = !view.alarms().isEmpty();
            System.out.println(
                    json
                            ? Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(view)
                            : FleetText.status(view, all));
        });
        return alarmed ? EXIT_ALARM : 0;
    }
}
