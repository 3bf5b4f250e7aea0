package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "up", hidden = true)
final class UpCommand {}
