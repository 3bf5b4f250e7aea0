package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "follow", hidden = true)
final class FollowCommand {}
