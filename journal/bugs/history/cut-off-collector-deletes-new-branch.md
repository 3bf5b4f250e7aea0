# A replica that had missed a rewind deleted the new branch's runs

Found by the history simulation, before any release had rewinds.

**What happened.** The replica whose turn it was to delete replaced runs was paused during a rewind. It then deleted runs that the newest catalog named.

**Cause.** It still knew a long run of the old branch. Its sweep found the new branch's short runs at the same heights, and took them for that run's inputs. The check that the long run is whole passed, since a rewind keeps its files.

**Fix.** Before each deletion, the collector needs what a publisher of catalogs needs: a lease, and no record of a later generation in the archive. Every replica that hears of a rewind starts again, so none keeps what it had read.

**Test.** `StoreRewindTest.aCollectorThatHasNotHeardOfTheRewindLeavesTheNewBranchsRuns`.
