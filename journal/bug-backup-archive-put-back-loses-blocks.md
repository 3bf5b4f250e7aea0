# When a backup took the archive's place, replicas evicted the only copies of served blocks

Found by a model that tested backups. The archive lacked the 67 blocks that were sealed after the backup. Nobody uploaded them, no alarm was raised, and they were evicted as usual.

**Cause.** A replica joined the archive's catalogs with its own, so it could not notice that the archive had less.

**Fix.** Each listing is compared with what was known before it, and one is made before each publication. A `Shortfall` stops publishing and collecting, and raises
an alarm. `ShortfallRepair` uploads this disk's part of the difference, which is not evicted until then, and later publishes the catalog again.
It does so in the end even if something is lost for good, since otherwise nothing could ever be sealed, and the tip would stop. Unsealed blocks are looked for again every ten minutes.

**Cost.** One more listing for each catalog. After a start nothing is evicted until the archive has been asked once. A replica notices a swap within 20 s, and evicts as usual
until then and while the archive is away: asking before each eviction would let any outage stop the tip.

**Tests.** The first three of `PutBackTest`.
