# A greedy client starved one address in 32

Found by a model that tested overload. Beside one client that overloaded the fleet, 3 of 100 modest addresses were refused nine times in ten, at every gateway.

**Cause.** `CallQueue` hashed addresses to 32 lanes, and told no clients apart within one.

**Fix.** A client with more than three waiting calls of one cost class takes them to a lane of its own, and keeps it until none is waiting. It costs a map entry for each waiting client.

**Rejected.** With a lane for every client, a crowd of thousands would be served oldest first in an overload, and all would be late. A salted hash only moves the harm around, and 32 greedy addresses would still be in most lanes.

**Also.** A queue looked only at each lane's first deadline, and the gateway watched older calls by itself. The queue now looks at all of its calls every 50 ms. In the first try, one such late call made the whole
queue count as overloaded, and 150 younger calls were refused with it. Only a lane's first call says that now.

**Tests.** In `CallQueueTest`, `noAddressIsRefusedBesideGreedyOnes`, `aCrowdOfAddressesIsStillServedNewestFirst` and `aCallThatHasWaitedElsewhereIsRefusedInTimeBehindYoungerOnes`.
