# HAProxy hid a lost ledger, and nginx refused Etherscan's requests in the wrong form

Found by models that tested the balancers' files.

**Cause.** While the ledger is lost every server is unready, so HAProxy said `no_replica`, on which a client does not call anyone. nginx shared REST's refusal with `/api`, which ethers does not retry.

**Fix.** HAProxy's check accepts `ledger_lost`. A server gives that reason only if nothing else makes it unready, so one that is cut off still leaves. nginx has a refusal for `/api`.

The same mistake was in two more places. The HAProxy files did not know `/api/`, and `over_quota` had REST's form on every route, at which a browser's stream gives up.

**Tests.** `BalancerFilesIT` and `PublicProxyIT`.

`PublicProxyIT` once failed under load, and then in 2 of 6 runs side by side. Its first list took 0.7 s on a cold replica, the only one. The gateway was unready meanwhile, so HAProxy refused the next request as retryable.
The test now repeats that request while it gets `no_replica`, and waits for the server's latest state, not for any earlier failure.
