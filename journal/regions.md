# Regions

A wallet far from the fleet pays a round trip for every read, since each read proves its tip by a poll. With 80 ms between two sites, the far one's
median wait was 97 ms. We wanted local reads in several regions, without a wallet that moves ever seeing a payment vanish.

## One tip for all lost

Suppose that region B reads locally, and that the others can move the tip without it. Freeze all of B with its clocks, move the tip, and wake B. Nothing in
B differs from a run with no freeze, so it gives the old tip, which breaks P2. So a shared tip must give up local reads, or stop when a region is cut off, or trust clocks.

Each move of the tip also interrupts local reads. One region must stop giving the old tip before another gives the new one, so their gaps add up to the round trip.
These waits were simulated, in the worst of three regions that are 70, 110 and 150 ms apart.

| Design | p50, ms | p99 with 2 s blocks | p99 with 250 ms blocks | Why it lost |
| --- | --- | --- | --- | --- |
| **A fleet in each region** | 1.5 | 3.8 | 3.8 | |
| Polls to one home region | 111 | 112 | 112 | Nothing is local |
| Agents in each region hold a grant of the tip, which the leader recalls | 2 | 97 | 113 | A cut-off region stops the tip, unless grants expire by a clock |
| Regions tell each other that they have stopped | 2 | 58 | 76 | One cut stops all reads |
| Each tip is pushed, with no recall | | | | 1.4% of answers were older, with no fault |

So each region has its own fleet, and a client carries its own order in `Ledger-After`.

## The rules, and where they end

`RegionsModel` has two fleets, any tree of five or six blocks, and a client that moves. Comparing heights fails, since a fork may be shorter. So does counting a staged
block, or one that the fleet has heard of but not served. The first version of the model had only forks. Adding returns and rewinds broke two of its three rules.

| The ledger | Claim | Result |
| --- | --- | --- |
| Forks | No answer is from an earlier head than the last | Holds, in 0.5 million states |
| Returns to a rival | The same | **Fails** |
| Returns to a rival, or to an ancestor | No answer is from before the client's block first joined the chain | Holds, in 2.1 and 0.9 million |
| Rewinds | The same | **Fails** |
| Rewinds that end higher | No answer is from an earlier head | Holds, in 1.4 million |
| Rewinds above a finalized mark, which the rule uses | The same | Holds, in 2.5 million |

**Returns.** With heads A, B, A, a fleet at B cannot tell which turn of A a client has seen. The only rule that is safe refuses everyone whose block was abandoned until its height is final.
That would cost half a minute or more at every fork, to clients that never moved. The fleets share no counter that a longer header could carry. We state the limit.

**Rewinds.** "That height is final here" took a new block of a deep fork for a long-abandoned one. Dropping the rule would refuse a client for ever if this fleet never heard of its block.
So the ledger's `finalized` mark decides where there is one, and the limit is stated for the rest. On Ethereum that lengthens a rare wait from about 3 minutes to 13.

Both limits have since given way to [stricter rules](bugs/serving/ledger-after-and-returns.md), at that cost.

With five blocks, "rewinds that end higher" passed without a single rewind in it. Its count of states gave that away, being equal to that of plain forks.

## Where the check runs

The obvious way sends the header with every call. That changes the link's frames, and a gateway's cache would need the verdict too. But a fleet's tip never goes back, so a block that it has
once passed stays passed. A front therefore asks one internal question for each block and event loop, remembers the last 1,024 answers, and treats the requests themselves like any others.
That now holds only for final blocks; a newer one is checked at each tip. Streams and WebSockets need the check only as they open. A thousand made-up blocks cost under 1,100 calls, since only one of them watches for a new tip.
