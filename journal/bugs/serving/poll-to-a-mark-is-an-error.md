# A poll for logs up to `finalized` was an error while the mark stood

Found by a model that tested the API. From 6 to `finalized` at 5 got -32602, and from 6 to 5 an empty list.

**Cause.** A reversed range was allowed only if it ended at a number.

**Fix.** From feature level 2 it may end at a mark.

The same model found that the manual gave -32602 for a height that a shorter fork has taken away. The refusal there is [meant](client-failures.md), and ends when the chain regrows, so the manual was corrected.

**Test.** `LogsTest.aPollFromAboveAMarkUpToItFindsNothing`.
