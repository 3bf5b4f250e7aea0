# The collector deleted catalogs that it had not read, and never freed a full archive

A model that read the code suspected the second, and another found the first while it listed every deletion. Unit tests showed both.

| Cause | Fix | Test |
| --- | --- | --- |
| Old catalogs go once their join is published, but one that could not be read was left out of the join, and went too | It stays, unless it is proved to be damaged | `ArchiveUpkeepTest.aCatalogThatCannotBeReadIsNotCollected` |
| That publication came before the collector noted which runs to delete, and a full archive refuses it | It comes last | `aFullArchiveStillLosesItsReplacedRuns` |
