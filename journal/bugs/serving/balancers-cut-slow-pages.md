# The shipped balancer files refused a page that took over 2 s

Listed by a model that read the journal, as what [an earlier fix](../operations/balancers-break-websockets.md) had left. A replica may work on a page for 11 s. nginx and HAProxy gave up after 2 s, repeated the work on four more replicas, and
then gave a refusal that no retry could end.

**Fix.** Lists and Etherscan's dialect get the 15 s that JSON-RPC has. The price is that a list which meets a paused replica waits that long. The gateway has neither problem.

**Test.** `BalancerFilesIT`.
