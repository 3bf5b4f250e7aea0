package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "publish", hidden = true)
final class PublishCommand {}
