# After an older import, balances above it were wrong

Found by a model that tested imports in release 0.7.0.

**What happened.** Blocks 30 to 59 were imported below a fleet, and then 0 to 29. With a starting state in ten parts, heights 30 to 38 then gave the balances from before block 30. With a state in one block, a contract that destroyed itself in block 30 had its balance back.

**Cause.** An import's first block has a state in place of its own changes. The older import replaced the one mark that said so, and searches went on below that block.

**Fix.** The past keeps a list of its starting states. A balance is searched for only down to the nearest, and is `state_incomplete` until that one is whole. That error now names a height from which every state is whole; it used to name only the fleet's own, which could be 0.

Giving a first block its own changes too would not help files, nor what is stored already. My first version took every import's first block for a state. That would have kept wrong balances for ever for whoever splits one chain into files, and imports the newest first. So an unmarked first block stays a state only if it fails to list an account that it has taken money from.

**Cost.** A fleet takes at most 256 starting states, and no import until it is at feature level 2. Where 0.7.0 has made both imports, nothing records the seam.

**Test.** `ImportedPastTest.onlyATipThatIsMarkedSeesThePast` and `anOlderImportKeepsOnlyTheStatesThatAreKnown`, and `StartingStatesTest`.
