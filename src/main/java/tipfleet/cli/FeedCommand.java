package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "feed", hidden = true)
final class FeedCommand {}
