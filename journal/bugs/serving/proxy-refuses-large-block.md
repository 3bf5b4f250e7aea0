# Etherscan's proxy could not give a block of over 16 MiB

Found by a model that tested the API. The error said to ask for one block alone, as the client had.

**Cause.** The proxy's JSON-RPC call did not allow a result in parts.

**Fix.** It does, and later parts repeat that call with their position. A larger limit would only have moved the failure.

**Test.** `EtherscanTest.theProxyGivesALargeBlockInParts`.
