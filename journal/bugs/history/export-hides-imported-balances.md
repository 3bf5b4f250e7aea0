# After `export --chain` and `import`, no balance of an imported past could be read

Found by a model that tested imports in release 0.7.0.

**What happened.** A fleet had a starting state in parts, and a past below it. A fleet that was made from its export answered `state_incomplete` for all of that past.

**Cause.** The export had one mark, the higher of the two, and a first import could have only one starting state.

**Fix.** The export marks each later state with `stateBegins`, and a first import makes a past of the blocks below the last. Exporting only the past's mark, as was suggested, gives wrong balances while the later state is incomplete, and brings back for good any account that its first block deleted.

**Cost.** `publish` and `--binary` refuse such a chain. The mark is left out where the block needs none.

**Test.** `StartingStatesTest`.
