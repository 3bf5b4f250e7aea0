# Unsealed blocks that a rewind had given up could be left with one copy, and lost in silence

Suspected by a model that read the code, and shown by one that replaced every replica after a rewind and then damaged one object. `export` of that former tip failed for good, with no alarm.

**Cause.** New replicas do not fetch given-up blocks, which may be more than a disk holds. Those got parity only when the next segment was sealed. Sealing waits for no abandoned tip, and said nothing of the one that it went on without.

**Fix.** The feed gives them parity before the rewind commits. A replica that seals without an abandoned tip checks it 10 s later, and reports it as lost unless another has uploaded it.

Keeping them at the old replicas would not have helped, since those are the ones that were replaced.

**Tests.** `DeepForkIT.unsealedBlocksThatARewindGivesUpHaveParityAtOnce` and `ArchiveUpkeepTest.anAbandonedTipThatIsSealedWithNoCopyIsReportedAtOnce`.
