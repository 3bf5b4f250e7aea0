# Disk room

**Invariant:** A replica's folder stays within its budget, and can always take the block that the tip needs next.

**Usual causes:** Several classes counted room in different ways, and freeing room needed room. [One design](../../disk-room.md) has since replaced most of the fixes below.

- [A folder with no cache could pass its budget by any number of parts](budget-passed-by-many-parts.md)
- [After a power cut, deleted block files could come back and stay for ever](evicted-files-come-back.md)
- [On a small budget, two ordinary forks stopped the tip for good](few-abandoned-tips-stop-the-tip.md)
- [From 8 replicas up, one transaction with many transfers stalled sealing until the tip stopped](history-airdrop-stalls-sealing.md)
- [A merged run of headers could not be evicted, filled the disk budget, and stopped the tip for good](history-headers-fill-budget.md)
- [With many transfers in a block, the tip stopped for good after an outage of the archive](history-oversized-part-stops-tip.md)
- [One outsized part shrank the cache until the next start](large-part-shrinks-cache-for-good.md)
- [A replica of 0.4.0 that started late waited until nearly all of history was uploaded](late-folder-waits-for-uploads.md)
- [Replicas that had all been wiped filled their disks with the wrong blocks, and never served again](wiped-replicas-fill-their-budget.md)
- [A full replica offloaded an unserved block to where nobody looked for it](offloaded-unserved-block-is-stranded.md)
