# Paying a look-alike address made an account's sealed count wrong

Found by a model that tested storage. An address that differs from another in certain bits shares its point once in 10,000 tries, whatever the salt. One block paid an account, its twin and the account again. Once that was sealed, the count was 1.

**Cause.** The entries of keys with one point are mixed, and a cut ended a key's sum at each change of key. So one block gave a key two subtotals, and the reader took one for a repeat.

**Fix.** `Reduction` reduces all of a point's keys side by side. A crowd is ended between two heights, which leaves each key's subtotals apart.
The other rules of merging were read for the same mistake. With twins they keep more entries than they need, and their readers compare whole keys.

Nothing shows which sealed counts are wrong, so they are [all made again](../../counting-again.md).

**Test.** `CountsTest.accountsThatShareAPointKeepTheirOwnCountsAndLists`.
