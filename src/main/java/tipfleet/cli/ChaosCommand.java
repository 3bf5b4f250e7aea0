package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "chaos", hidden = true)
final class ChaosCommand {}
