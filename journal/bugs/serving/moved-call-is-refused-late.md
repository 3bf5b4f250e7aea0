# In an overload, a call that changed queues was refused late

Found by a model that read the gateway's code, after 68 attempts had waited just over 2 s [on real machines](../../zone-loss-on-machines.md). That breaks P3.

**Cause.** A link's queue looks only at the deadlines of its first calls. When a replica falls silent or is benched, its waiting calls move to the ends of other queues.
A call that had waited 0.9 s then stood behind younger ones for another second, and again after each move. Retries had their own watch, but these calls had never been sent.

**Fix.** Each sweep looks at any queued call that was over 100 ms old when it joined, and refuses it by the queue's own rule.

**Wrong guess.** That time in a socket did not count. The port already asks the kernel when a request arrived, and counts up to a second of that.

**Not shown.** That this caused all 68. A client also waits for its connection to open and for lost packets, which no gateway sees.

**Test.** `GatewayTest.callThatMovesToAnotherQueueIsNotKeptBehindYoungerOnes`. Its call waited 1.8 s before the fix.
