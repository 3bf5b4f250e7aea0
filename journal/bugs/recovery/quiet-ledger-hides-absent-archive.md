# On a quiet ledger, an absent archive raised no alarm

Found by a model that tested the operator's tools, which waited 45 s for one.

**Cause.** The alarm counted how long a record had waited, and with no block there is none. An idle leader reads the archive every second, but passed over its failures.

**Fix.** It counts how long those reads have failed. After 3 s that raises `archive_away`, and `tipfleet_fleet_unrecorded_seconds` shows it too.

**Test.** `RestoresTest.anIdleLeaderKnowsForHowLongTheArchiveHasBeenAway`.
