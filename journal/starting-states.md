# Starting states

A block that has a whole state looks like one that lists its changes. They differ only in an account that they leave out: a state has deleted it, and a plain block has left it alone.
Exports and imports used to guess from the block's payments, and [guessed wrongly](bugs/history/starting-states-are-guessed.md), since an account can go with no payment.

**The rule.** An export marks every state and each of its parts. An import forgets none, and refuses marks that differ from the published ones.

An import's lowest block is a state even with no mark, but is recorded as *assumed*. When older blocks come, one of three things settles it:

- They overlap it with the same content. Their mark, or its absence, decides.
- They overlap it with only its changes. That proves it a state.
- They end below it. The import reads them from the top down, and is refused at the first account on which the two meanings differ. If there is none, the state stays assumed, and is judged again if the stretch below it grows.

`publish` makes the same exact comparison as a stream goes by, for up to 500,000 accounts, so most exports of a fleet with a past can still be posted.

**Options that lost.** Keeping every unmarked first block as a state gives wrong balances for good to whoever splits one chain and imports the newest file first. Refusing every join of unmarked files would refuse every split chain.
Repeating `stateFrom` on each part would make a file that begins inside a state look like an export of 0.7.0.

**Found afterwards**, by a model that tried to break it. An export of 0.7.0 has the fleet's `stateFrom` on its past's first line, so marked by hand it gave a state in parts as whole. No state may now begin inside one whose parts have no numbers.
`publish` missed that the fleet had an export's parent if that was staged, or below a deep fork. And the manual seemed to let an empty archive take a chain's newest file first. That block becomes the fleet's own state, whose balances are served before any older block can contradict it, so only the manual changed.

An export marks an assumed state too, since the fleet has answered from it, and [says that it was assumed](bugs/history/unmarked-state-revives-account.md).

**What no design can tell.** Within one import, an unmarked state above the lowest block has the same bytes as a plain block of another ledger. Exports of 0.7.0 have such blocks, so the manual says to mark them, and an import [refuses those that give themselves away](bugs/history/unmarked-state-revives-account.md).

**Cost.** Above block 0, an export's first line has one more member. Below a fleet, importing a split chain newest first now needs one block of overlap. Below an unmarked block that really is a state, each machine of an older import reads its blocks once more; marking the block avoids that.
