# A request's inner calls had deadlines of their own, and other clients' names

Found by models that read the code.

- **Deadlines.** The check of `Ledger-After`, each step of an Etherscan proxy call, and the replicas' part of a pinned call each began a new 1.6 s. With slow replicas, a refusal could pass P3's 2 s. They now have the request's deadline.
- **Clients.** Behind a trusted proxy, that check was charged to the proxy. And all who named one block shared the first one's call, so its refusal was theirs. Each client now has its own, which costs a few more calls just after a new block.
- **Streams.** When the call that many streams share was refused as overloaded, each stream made its own, so an overload multiplied them by thousands. The one call is now repeated in each other client's name, one at a time, until its deadline.
- **Forms.** Control characters in a proxy call's form were escaped on the event loop, which made 6 MiB of JSON from 1 MiB. Only letters and digits are taken now.

**Tests.** `InnerCallsTest`, `SharedTurnsTest.aTurnThatIsRefusedAsOverloadedIsAskedForOnceInEachClientsName`, `EtherscanTest.aMistakeCannotPassForAnEmptyList`.
