package tipfleet.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.FleetText;

@Command(
        name = "members",
        description = "List the coordinator's nodes, or replace one that is gone for good.",
        subcommands = MembersCommand.Replace.class)
final class MembersCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions fleet;

    @Override
    public Integer call() throws IOException, InterruptedException {
        fleet.run(admin -> System.out.println(FleetText.members(admin.fleet())));
        return 0;
    }

    @Command(
            name = "replace",
            description = "Give a node's seat to a new node at another address. Running nodes, replicas and the feed"
                    + " follow by themselves. A new node at the same address needs no command.")
    static final class Replace implements Callable<Integer> {
        @Mixin
        private AdminOptions fleet;

        @Parameters(index = "0", paramLabel = "ID", description = "The node to replace.")
        private String seat;

        @Parameters(index = "1", paramLabel = "HOST:PORT", description = "The new node, with its --port.")
        private Endpoint address;

        @Option(
                names = "--force",
                description =
                        "Replace it although the coordinator has no leader, or the archive is away. Only if the old"
                                + " process is dead: one that is merely cut off may go on giving older answers.")
        private boolean force;

        @Override
        public Integer call() throws IOException, InterruptedException {
            fleet.run(admin -> admin.replace(new AdminClient.Replacement(seat, address.toString(), force)));
            System.out.printf(
                    "%1$s is now the node at %2$s. If it is not running yet, start it with --id %1$s, an empty data folder and no --create.%n"
                            + "No other node's settings need to change. Never start the old process again.%n",
                    seat, address);
            return 0;
        }
    }
}
