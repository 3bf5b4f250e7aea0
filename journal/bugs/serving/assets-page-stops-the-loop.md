# One request for a large account's assets froze each replica that was asked

Found by two models, which tested overload and the API. With 500,000 tokens at the zero address, each request held a replica's event loop for over a second.
The gateway took the silence for death and asked the next, so half of another client's balances were refused.

**Cause.** Each read chose whether to charge `ReadMeter`, and searches of runs did not. So the call never turned costly, and could not be cancelled.

**Fix.** Every page of a run is charged where it is read, and every entry where a search returns it, from this disk, an owner or the archive.
A page of assets also holds all of the account's tokens, so the scan stops at 100,001 different ones, with 413 `too_many_assets`. That count is a fact of the tip; the number of entries is not, since merges drop repeats.

**Not built.** A page could ask `EVENTS` whether each entry is its token's first. But most of a busy account's newer entries are repeats, so a page would take any number of searches, and a different number on each replica.

**Cost.** An account with between 100,000 and about a million tokens used to get its page, and now gets the error.

**Test.** `BoundedReadsTest.aLargeAccountsAssetsAreCostlyAndThoseOfAHugeOneAreAnError`.
