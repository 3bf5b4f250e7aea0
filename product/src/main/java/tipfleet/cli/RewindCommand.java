package tipfleet.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.protocol.chain.RewindPermit;
import tipfleet.protocol.ledger.Hash;

@Command(
        name = "rewind",
        description =
                "Let the fleet follow a deep fork that it has refused. It goes on as it is until a feed has the whole new branch.")
final class RewindCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions fleet;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "HASH",
            description = "The last block that both branches share.")
    private Hash to;

    @Option(
            names = "--past-finalized",
            description = "Give up finalized blocks too. Deposits in them may have been credited.")
    private boolean pastFinalized;

    @Override
    public Integer call() throws IOException, InterruptedException {
        fleet.run(admin -> admin.permitRewind(new RewindPermit(to, pastFinalized)));
        System.out.println("The fleet will follow a branch that forks at " + to + ".");
        System.out.println(
                "If `publish` or `follow` has just been refused one, the rewind begins now. Otherwise, publish the branch.");
        return 0;
    }
}
