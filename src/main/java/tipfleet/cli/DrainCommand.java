package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "drain", hidden = true)
final class DrainCommand {}
