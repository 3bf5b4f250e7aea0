# A process that was replaced by moving its host name stayed up

Found by a model that read the rule for start numbers, and suspected of wrong answers. In a fleet that has been restored, or if some peer has not yet spoken to it, such a process takes a higher number [once](wrong-date-stops-node.md) and does not stop for good.

**It gives no wrong answer.** It stops Raft before it takes the number, answers no poll from then on, and cannot rejoin, since the peers listen only to the process at the seat's address. Its log says where they look for the seat. The test checks that it neither votes nor answers, and that its successor goes on.

**Cause.** What it heard is also what the rightful process hears when a peer returns with a number from under a wrong date. A rule that stops it after some time would, in a one-way partition, stop a sound node for good. Start numbers in claims do not help, since the successor rejoins and claims nothing.

**Fix.** A greeting now says if the peer has found another process at the seat's address that runs Raft, and gives its number. That is no dead process's, so the older one stops.

**Tests.** `RestoresTest.soDoesOneThatWasReplacedByMovingItsHostName`, and on real links `PeerLinksTest.aProcessWhoseHostNameLeadsToItsSuccessorStopsForGood`.
