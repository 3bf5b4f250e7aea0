package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "coordinator", hidden = true)
final class CoordinatorCommand {}
