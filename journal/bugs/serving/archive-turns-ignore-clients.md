# One client's pages took old history from every other client

Found by a model that tested overload. Beside 250 pages of old transactions a second from one address, about half of another's ten look-ups a second were refused, while the replica's core was 30% idle.

**Cause.** Clients took turns only where calls were admitted. Behind that, the archive's turns were one first-come queue, with 25,000 reads for 256 places. The limit on owners' searches knew no client either.

**Fix.** A query's threads know their `CurrentClient`. The archive's turns are `FairTurns`, and owners' searches have a `FairBudget`, so both keep an eighth more for clients that hold little. The replica's own work counts as one more client.

**That fell short on a full core,** where 20 to 50 of about 210 look-ups were still refused. The limit on calls for old history then falls to 32, and the pages held all of those for a second each. The look-ups queued behind them, and were refused for waiting long.
Now a client with fewer than eight such calls borrows a place that another hoards. That left 2 of 201 refused. It may also have eight of the archive's reserved turns, where it had one.
Those turns stay adaptive, since a fixed number was [too few after a zone's loss](../../zone-loss-on-machines.md), and a higher one would hold up sealing on a slow archive.

**Tests.** `SuspensionTest.aHungArchiveFillsOnlyItsOwnPlacesAndAModestClientStillGetsOne`, `ReadScheduleTest.aClientWhoseReadsHoldEveryPlaceKeepsNoOtherWaiting`, `OwnerSearchesTest.aClientWithTooManySearchesUnderWayLeavesRoomForAnother`.
