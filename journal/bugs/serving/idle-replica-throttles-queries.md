# A rewind, or a staged block that nobody had, limited queries for 30 s

Found by a model that kept one replica two thirds busy. After a fork of 18 blocks, 27 to 30% of an unchanged load was refused for 30 s. When a feed died with the only copy of a staged rival, 20 to 35% was.
The tip moved in both cases, and the core was half idle.

**Causes.** A replica that retires for a rewind hands its loops to the next, and nothing ended the timers that made them sleep. And any staged block that was missing counted as a late import for 30 s.

**Fix.** `ImportsFirst` is closed with its replica. A staged block counts for 3 s. Apart from the half second for a chosen block, no limit applies while the processor has idle time, whatever keeps the block away.
Both cases then refused nothing, in one run each.

**Tests.** `ImportsFirstTest.loopThatGoesOnToAnotherReplicaSleepsNoMore`, and in `QueryShareTest`, `stagedBlockThatNobodyHasSoonStopsCountingThoughHeadsAreStored` and `lateBlockLimitsNothingWhileTheProcessorHasTimeToSpare`.
