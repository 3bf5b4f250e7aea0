package tipfleet.lab.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tipfleet.lab.bench.Training;
import tipfleet.runtime.control.Role;

@Command(
        name = "train",
        description = {
            "Make replicas or gateways start and warm up sooner, by saving the JVM's loaded classes and profiles.",
            "A release brings these files, for the JDK that built it. It takes a minute or two. The file serves any"
                    + " host with the same JDK, if it is copied with the jars and their times are kept."
        })
final class TrainCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "ROLE", arity = "0..1", description = "replica or gateway.")
    private Role role = Role.REPLICA;

    @Option(
            names = "--one-core",
            description =
                    "Train for gateways with one core, which need a file of their own. It is implied on such a host.")
    private boolean oneCore;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where to run a small fleet meanwhile.")
    private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() throws Exception {
        return Interruption.allow(() -> {
            spec.commandLine().getOut().println("Training on a throw-away fleet");
            spec.commandLine().getOut().println("Wrote " + Training.run(role, oneCore, scratch));
            return 0;
        });
    }
}
