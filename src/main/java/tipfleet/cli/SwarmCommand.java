package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "swarm", hidden = true)
final class SwarmCommand {}
