package tipfleet.cli;

import picocli.CommandLine.Command;

@Command(name = "members", hidden = true)
final class MembersCommand {}
