package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "synthetic", hidden = true)
final class SyntheticCommand {}
