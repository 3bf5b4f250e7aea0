# With 400 links, an overload's admitted calls were still late

Found in simulation by the model that wrote [the steering](../../lag-on-links.md). In a surge, a replica that can answer 530 calls a second answered about 380, and half of those after their clients had asked again.

**Cause.** Each link hears about once a second. After one quick reply it expected no lag, and pinged behind its next call. Those pings took a third of the core, so every link overshot its pause, the host fell idle, and all opened again.
A pause was 15 times the last lag, and steering changed it by a factor, though a 15th more of it ends all lag.

**Fix.** One of many links to a busy replica expects a lag of half its spacing, and allows for three spacings. Only four lags of a pause follow the last lag, and under half a call the steering slows in proportion.
That gives about 500 answers a second, nine tenths of them in time.

Real gateway processes showed a second source of pings, which is in [the entry on lag](../../lag-on-links.md#many-gateways).

**Failed fixes.** One rate for all links, which the replica steered by their reports of lag, would have replaced the gateways' steering. A rate does not slow down when the queue grows, as a window does, and it swung at every gain that was tried.
With 400 links it often stayed overloaded. A pause that each reply lengthens by half of the excess lag swung as before, since the pings were the cause.

**What stays.** With 400 links and imports that halve the replica's speed every other second, only a third of a surge's answers are in time. No link hears often enough to follow that. It still leaves the overload from a usual load of 135 calls a second, but not always from 170.

**Test.** The rows with 400 links of `SimulatedOverloadTest.aSmallHostLeavesItsOverloadThoughClientsAskAgain`. The one with imports is expected to fail.
