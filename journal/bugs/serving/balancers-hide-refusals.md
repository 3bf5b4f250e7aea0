# HAProxy hid a lost ledger, and nginx refused Etherscan's requests in the wrong form

Found by models that tested the balancers' files.

**Cause.** While the ledger is lost every server is unready, so HAProxy said `no_replica`, on which a client does not call anyone. nginx shared REST's refusal with `/api`, which ethers does not retry.

**Fix.** HAProxy's check accepts `ledger_lost`. A server gives that reason only if nothing else makes it unready, so one that is cut off still leaves. nginx has a refusal for `/api`.

The same mistake was in two more places. The HAProxy files did not know `/api/`, and `over_quota` had REST's form on every route, at which a browser's stream gives up.

**Tests.** `BalancerFilesIT` and `PublicProxyIT`.
