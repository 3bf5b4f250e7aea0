# One client with no credentials could take service from the rest

The manual admitted some of it, and a model found the rest by reading each limit of the ports.

**Cause.** Every limit was first come, first served. One client could hold all of a server's connections, which also shut out new
links from gateways, or its 2,000 WebSockets, or the 128 places at the upstream node.

**Fix.** `FairBudget` keeps a reserve for addresses that hold under a thirty-second of a limit. It covers those three, and
[large answers](bug-clients-two-large-results-cut.md), WebSockets' memory and the upstream node's. A cap for each address was rejected,
since a balancer brings every client from one. On the other HTTP ports,
[strangers give way](bug-guards-short-headers-kill-coordinators.md).

**What stays.** Clients behind one balancer, or one with many addresses, cannot be told apart. A server that is full is still unready.
Processor time is not shared out by client: one that keeps a replica's two threads for costly calls busy has others' costly calls
refused, and slows cheap ones. A gateway's links do not say whose a call is, so that would need a new version of them. With
`--upstream`, anyone can still make the node run `eth_call`.

**Tests.** `LimitsTest.aClientThatTakesEveryConnectionDoesNotShutOutAnother`, and the tests of those two entries.
`OffloadTest.oneClientsCostlyCallsLeaveATurnForAnothers` shows what stays, as a known issue.
