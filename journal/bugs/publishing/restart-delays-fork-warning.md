# A restart of the next leader delays the warning of a fork

Found by reading, by a model that tested the core. If the next leader has restarted since a fork was posted, `Ledger-Lost` comes 30 s after that restart.

**Cause.** Each node times the fork from when it applied the entry, and a replay applies it anew. The log has no times, since no clock is trusted.

**Not fixed.** A warning at once after a replay would close every WebSocket for a fork that is a second old. The leader could log the wait every few seconds, but that is a new command, and would still miss the time in which no node ran.

**Test.** `CoordinatorTest.theNextLeaderGoesOnCountingThoseSeconds`, whose second case is expected to fail.
