# Requests fail when many replicas are lost at once, or history outgrows the disks

Known from the runs of [400 replicas](proof-at-400.md) and of [outgrown disks](outgrown-disks.md). **Open: not reproduced since, with no fix tried and no test.**

Losing 60% of 400 replicas failed 11% of requests for 70 s, and single faults failed a few. At 5.6 times the disks 6% failed, merges fell behind, and memory had not levelled. At 40 replicas the waits rose by half after 70 minutes.
No answer was wrong. The causes have not been traced, which needs cores that nothing else uses.
