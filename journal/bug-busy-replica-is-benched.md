# A replica that clients kept busy was benched, with no fault

Found by a model that ran the benchmark, where [requests failed at every later step](recovering-from-overload.md). It is rarer now, and still open.

**How it showed.** Of three replicas with blocks of 25 MB every 2 s, one was kept to one core and asked directly. It was benched at each deep fork, and often for an ordinary block.

**Cause.** Each thread's time was sampled ten times a second. A saturated query loop left the relay's thread 14% of the core, and queries gave way only once the replica had lacked the head for a second. The leader
waits 0.4 s. Staged blocks did not count at all, so a fork's burst left the replica 0.5 to 2 s behind its peers by the time that the head moved.

**Fix.** `ImportsFirst` has two more reasons to hold queries back. A staged block that is still missing after 50 ms keeps them to 40%. A block that the leader has chosen, which shows that the others hold it,
keeps them to 15% for the length of the grace. A sleeping loop now goes on as soon as the block is held. The leader's rules are unchanged.

| Requests a second | Benchings before | After |
| --- | --- | --- |
| 12,000 for 70 s | 9 | 0 |
| 25,000, far over its capacity | 2 in 50 s | 0 in 110 s |

These are single runs, on seven cores of a busy machine. Requests beyond the core's capacity still fail.

**Failed fixes.** Giving way [0.2 s after the head moved](recovering-from-overload.md#what-is-left), and giving way only after the leader's choice, both came too late for a fork: 2 benchings in 100 s with the second.

**Cost.** A replica whose queries need over 40% of its core queues them during a fork, and one that needs over 15% does so while the tip waits for it. In the runs at 12,000 a second, that could not be told from the noise.

**What stays.** With only the quick compiler, as the tests run, the same replica was benched three times in 60 s at 25,000 a second, for up to 0.4 s each. It was 0.2 to 0.4 s late with ordinary blocks.
`StarvedFrontIT` showed it too, whether or not other processes could use the core. A loop pays only between its rounds, which are then long, so paying within a round is the next thing to try. That cause is a guess.
While a staged block that cannot be fetched has been missing for over 30 s, later forks get only the other two limits.

**Tests.** `ImportsFirstTest.saturatedLoopGivesWayBeforeTheGraceForAChosenBlockEndsAndNotForLong`, `ImportProgressTest.aStagedBlockThatIsMissingCountsAsALateBranch`, and as a known issue, with `-Doverload=true`, `StarvedFrontIT.aReplicaThatClientsKeepBusyIsNotBenched`.
