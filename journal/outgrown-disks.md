# When history outgrows the fleet's disks

Outcome: every answer stayed right, but the fleet needed 0.42 reads of the archive a request, which was all that its archive could give. Sealing then fell
behind and the tip stopped. Searches now give way to sealing; that has not been run on real machines. History reached 1.3 times the disks, and not the 5 that was wanted.

## The run

Eight one-core replicas with budgets of 3.8 GB took 450 requests/s each through one gateway, beside 25 MB blocks. The archive was SeaweedFS on five one-core hosts
and an index. This is one run of 24 minutes, of what became `4b7e8f4`. The window and the balances take most of such a budget, so the shards had outgrown their
room after ten minutes.

| Seconds | 0 to 400: it fits | 560 to 900 | 900 to 1,150 |
| --- | --- | --- | --- |
| Wrong or stale answers | 0 | 0 | 0 |
| Failed requests | 0 of 1.4 million | 849 of 1.2 million | 755 of 0.9 million |
| Wait p50; p99, ms | 2.5; 8.5 | 2.8; 1,556 | 3.3; 901 |
| Reads of the archive a second, whole fleet | 0 | 100, rising to 1,500 | 1,500 to 1,600 |
| Tip lag p50 | 0.69 s | 0.86 s | minutes |

No replica passed its budget. From about 660 s the archive's hosts were the limit, and they were 85% busy later. Four segments were sealed in the last 900 s, where
14 were due, with the sealing thread at 2 to 3% of its core. So we take it that its uploads, which go one at a time, were waiting behind up to 32 searches from each
replica. The unsealed window then evicted every part, balances too, which made more searches.

A replica now lets only four searches at the archive while two segments wait, as it does [beside a repair](churn.md#repair).

## Changed before the run

| Change | Why |
| --- | --- |
| The cache of the archive's filters and directories went from 32 to 256 MiB, and a header takes 64 bytes of it and not 16 KiB | By calculation they are 1.3% of the parts. Without them a miss reads the archive for every run. |
| A first owner that is evicting asks its peers once a second, and not for each search | In an earlier try each replica made 200 fruitless calls a second. This run still had 100 to 200, which was not traced. |

That earlier try had budgets of 1.6 GB, or 55 blocks. The tip stood still for part of each segment, as the manual warns, so it was given up.

## Not done

- Keeping an evicted part's filter, so that it need not be read back.
- Uploading a segment's parts several at a time.
- Five times the disks would have taken about 90 minutes, and an archive of several times the size.
