# `lost=serve` was ignored beside another parameter

Found by a model that tested the public proxy's file, whose clients may have a key in the URL.

**Cause.** The whole target was compared with `/rpc?lost=serve`.

**Fix.** It is looked up among the parameters.

**Test.** `LostLedgerTest`.
