package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "replica", hidden = true)
final class ReplicaCommand {}
