# A repeat missed damage in small objects, and frequent backups could starve the collector

Suspected by a model that read the code. Neither was seen to happen: the tests came with the fixes, and were not run without them.

| Cause | Fix | Cost | Test |
| --- | --- | --- | --- |
| The copy's members, moves and staged marks were compared only by size. | One that fails its checksum is replaced, if the source's passes. | A repeat reads them too. | `RepeatedBackupTest.damageThatKeepsAnObjectsSizeIsMended` |
| A collector that met a hold waited for another whole grace, and could meet the next backup's. | It looks again after a twentieth of the grace. | A look-up every 30 s meanwhile. | `SharedHistoryTest.aShortBreakBetweenBackups...` |
