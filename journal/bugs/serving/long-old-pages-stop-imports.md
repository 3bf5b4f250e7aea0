# One client's long pages of old history stopped imports, and failed by themselves on a slow archive

Found by two models, which tested overload and the API. At 60 pages of 1,000 rows a second for each replica, the tip stood for up to 19 s. With an archive 100 ms away, one such page was refused at every try, but only newest first.

**Cause.** `HistoryPage` started a virtual thread for every row at once, before any was charged, and all under one deadline. The limit on old calls counts calls, so it admitted up to a million reads. Imports share that scheduler.

**Fix.** A page is charged 1 KiB for each row in the archive before it reads any, so a long one turns costly first, and a replica runs three of those. Rows are read 32 at a time, and the call waits for all of those.
The first fix only fetched the next rows' first 8 KiB. A model that tested it showed that larger rows then took their second reads in turn, so a first page of them never came.
Both orders now use this code; the other order had its own, which read each transaction of a busy block twice.

**Cost.** A page of 1,000 old rows takes 32 round trips: 0.9 s at 25 ms.

**Tests.** In `BoundedReadsTest`, `aLongOldPageTurnsCostlyBeforeItAsksForARow` and `rowsThatTakeTwoReadsEachAreReadSideBySide`.
