# Merging one account's tokens exhausted the heap, at every start

Found by a model that tested the store. Once one address had sent eleven million different tokens, the replica that merged `ASSETS` ended with `OutOfMemoryError`, and took the same merge up again after each start.

**Cause.** The reducer held all of an account's tokens, to keep each only at its first height. Old runs merge into one, so that grew with the ledger's age.

**Fix.** A reducer can say that it is full, and the merge then writes what it has and goes on with the same key. That of `ASSETS` is full at 131,072 tokens. Readers already tolerated a token that comes twice,
since each run may have it. A part's writer also keeps each point once for its filter, however many keys share it.

Sorting an account's tokens on disk would keep each exactly once, but entries must leave in the order of their heights, so it needs two external sorts for a few accounts.

**Cost.** An account with more tokens than that may have one several times in a run. The writer's directory still takes a byte of heap for each entry of a part, which the part's limit of 2 GB bounds.

**Test.** `CompactionFilterTest.aMergeWritesOneAccountsTokensAsItGoesAndKeepsTheFirstHeightOfEach`.
