# The shipped balancer files ended a browser's stream for good, and refused keys in forms

Found by a model that tested the balancer files.

**Refusals.** While every server was unready for 3 s, HAProxy gave its own 503, at which an `EventSource` gives up. The public file gave JSON-RPC an HTML page. Both now refuse in each route's own form, and nginx does so for streams.
The public file still passes on a 502 or 504 as such, since the gateway may have sent a transaction. HAProxy escapes line breaks in variables, so those are in the error's template.

**Keys.** ethers posts some of Etherscan's actions with the key at the end of the form, where the public file did not look. It now reads forms of up to about 127 KiB.

**Tests.** `BalancerFilesIT`, `PublicProxyIT`.
