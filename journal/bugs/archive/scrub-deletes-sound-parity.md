# The scrub deleted sound parity after three broken reads, and a served block was lost

Found by a model that read the code, and shown by another with MinIO behind a proxy. One evicted block's object was missing. The link cut long answers for 3 s while the scrub read that stripe's parity.

**Cause.** `ReadBack` had two results, and three failed reads beside a readable marker meant damage. [When that was written](scrub-never-mends-a-bucket.md), a wrong verdict cost only an upload.
Parity came later, and its scrub deleted on the same verdict, before it had a replacement.

**Fix.** There are three results. Damage needs proof: a miss, wrong bytes, or the store's own word three times over (MinIO's `SlowDownRead`, a checksum that differs, a disk's error). Anything else is an
`UnreadableObjectException`. A sound copy may replace such an object, but nothing deletes it, calls it lost or passes over it as a damaged record. The scrub counts it as refused, goes on, and repeats that check until it can tell.
`ParityScrub` deletes even a damaged object only after every block that it may name has been read back and is in a sound stripe.

Treating every unknown as an outage was rejected. A store may cut its answer when it meets damage in the middle of an object, and then sealing and the whole pass would wait for ever.
The first version of this fix did just that for an unreadable abandoned tip. Sealing now goes on without it, and the scrub gives it parity once it can be read:
`ArchiveUpkeepTest.anAbandonedTipThatCannotBeReadStopsNoSealingAndGetsItsParityLater`.

**Cost.** A damaged block with no copy is read once more before it is called lost. A store that reports damage only as a 500 now fires `TipfleetArchiveRefusesObjects` in place of the alert for a loss.

**Tests.** `ArchiveDamageTest.parityThatCannotBeReadForAWhileIsKeptAndStillRebuildsAMissingBlock` and `damagedParityStaysWhileOneOfItsBlocksIsBadToo`.
