# A token in place of a block's name

**Problem.** `Ledger-After` named only a block. Its second rule let a block pass once this fleet had abandoned it 16 blocks ago. `RegionsModel` showed that this gives a dead branch if the ledger returns to that block by a rewind.
The rule also refused everyone who had seen a dead block for those 16 blocks, though they had not moved. [No rule on a name alone](bugs/serving/ledger-after-and-returns.md) can mend both.

## The rules that were tried

A throw-away model took every ledger of six blocks and six heads, with two fleets. A rule is wrong if the blocks that one client gets are no subsequence of the ledger's heads.

| Rule | States | Wrong order | Refused after an ordinary fork |
| --- | --- | --- | --- |
| Release 0.8.0 | 8.5 million | Yes | Everyone who saw the dead block |
| The block is on the tip's chain, or its height is decided | 8.2 million | No | The same, and for longer |
| That, or this fleet gave the token | 9.6 million | Yes | Only one who moves |
| **That, and an answer from the token's own block returns it unchanged** | 7.8 million | No | Only one who moves |

The third fails with heads A, B, A. A client brings the second A to a fleet that is still at the first, gets that fleet's token, and then B.
An earlier study also tried the block's time, which is wrong if times are out of order, and heads numbered by one publisher, which regions that each run `follow` do not have.

`RegionsModel` now has the last rule, which holds through deep returns and restores. It catches three planted flaws: the old rule, a renewed token, and a token that outlives a restore.

## What names the fleet

| Option | Verdict |
| --- | --- |
| The fleet's id | A restore takes the tip back under the same id, and a clone has it too. |
| The id and the generation, which fronts already know | Every rewind begins a generation, so clients would be locked out after a deep fork. A restore from an old backup can also use a number again. |
| A gateway asks a replica for the last restore | It would remember the reply across tips, and could then be wrong just after a restore. |
| **The nodes put it in the tip that they tell polls** | Built. It is the XOR of the id, [a salt](#two-fleets-with-one-id) and the last restore's id, and is proved with the tip. Links and the gateway's code did not change. |

Polls compare whole tips, so one old and one new node would never agree on such a tip, and a rolling upgrade has the third node down. So the issuer waits for feature level 3.
Below it a token is only the block's name, which release 0.8.0 takes too.

The reused number was a hole in what fronts remember, too: a final block that had passed stayed passed for its generation's number. A verdict now holds only for its issuer.

## Two fleets with one id

The first issuer had no salt, on the wrong guess that only a clone shares a fleet's id. But `import` draws the id, and an operator may copy that archive to a second region before any fleet exists.
An independent test did so, and the west answered the east's token of block 24 from block 20. `RegionsModel` could not see this, since it takes for granted that two fleets' issuers differ.

| Option | Verdict |
| --- | --- |
| A founding draws a new id | The id seeds the shards that the import has already written. |
| A founding counts as a restore | Recovery judges histories by their restores. It would also miss the fleets that 0.8.0 founded. |
| The rise to feature level 3 brings a random salt | It covers new and upgraded fleets, but an import is at that level from the start. |
| **That, and a new generation brings one if the chain has none** | Built. The chain keeps the first, so it outlives restarts, rewinds and recoveries. |

Below level 3 the chain takes no salt, so old and new nodes apply the same log alike. A chain with no salt has no issuer, so a path that missed it would only cost waiting.

## Cost

A plain request gets one more header line of about 100 bytes, which is encoded once a tip. Its time was not measured. A hundred own tokens cost one inner call (`LedgerAfterTest`), where each recent block cost one at every tip.

A client that holds another fleet's token when a fork takes its block now waits until that height is decided, and not for 16 blocks. So does one that sends a block's name.

**Tests.** `RegionsModelTest`, `LedgerAfterTest`, `LedgerTokenTest`, `SaltTest`, `RegionsIT` and `ImportIT`.
