# The warning of a waiting fork was missed, or false

Found by a model that tested the fixes of forks before their release. A fork whose post hung on the feed's disk raised none. The tip's own child, posted with `rewind=true`, raised one.

**Cause.** Ordinary posts were offered only at a refusal, and deep ones before anything was known of them.

**Fix.** Heartbeats offer a post that has hung for 5 s. A deep one is offered once its trace shows a fork, or if it cannot be stored or traced.

[More cases](bad-disk-and-fork-warnings.md) were found later.

**Test.** `ArrivalsTest.aForkWhosePostHangsIsOfferedWithItsAge`. The false warning has no test in the suite, since showing its absence takes 30 s.
