# A repeated import kept the blocks that it had read with other settings

Found by a model that tested imports in release 0.7.0.

**What happened.** `import --rpc --trust-traces` was stopped, and run again without that option. It ended with 0, and the fleet served a balance that the proofs would have refused. A corrected `--rules` was passed over in the same way.

**Cause.** A repeat skips a noted stretch if its last hash matches, and the notes' name left out the settings.

**Fix.** The name covers the chain id, the rules, the kind of check and the parts of the state.

**Cost.** A repeat with other settings traces everything again.

**Test.** `NodeImportIT.aRepeatTracesOnlyWhatItLacksAndALaterStartNeedsTheState`.
