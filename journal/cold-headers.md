# An empty zone, and the computed archive's cold headers

**Outcome:** the failures when a zone returned with empty disks were most likely the test archive's own. `bench/aged --prepare` now lays out the base of headers too. The product did not change.

## What happened

360 replicas, 75 gateways and 24 archive hosts carried 360,000 requests/s. A zone returned empty at second 330, and served from about 358.
From 338 to 355, gateways of all zones refused calls that needed the archive, and 224,542 requests failed.

A server computes a part of old headers at its first read, in about 130 ms. Downloads at the start had touched about 270 of the 512 parts at most, yet every server ended with all of them.
So ranged reads cost each server 31 to 39 s of a core. The 16 servers that no empty replica downloaded from used 29 to 53 s more user time in that period than at the peak, whatever bytes they sent. Each had under two idle cores.

The servers' counts covered only the whole run, so the time of those layouts is inferred. We then gave one server 300 first reads of headers in 3 s, beside 2,000 usual reads a second through the product's client.
That was on four cores of a busy machine, with one run each.

| | Headers cold | Prepared |
| --- | --- | --- |
| Seconds until the headers were read | 18.0 | 3.5 |
| Usual reads that failed in those 20 s, of 40,000 | 30,203 | 0 |
| Seconds until the server was up | 14 | 31 |

## Wrong guesses

| Guess | Against it |
| --- | --- |
| Survivors lost their shards, or a new catalog sent searches to one folder | Their gateways had 0.154 needs of runs for each call, against 0.146 before. When 60% of the replicas were killed it was 0.50 |
| `SlowDown` on one folder closed each gateway's window | The run's 43,640 are enough to hold the windows shut once, and the later loss of 60% needs them |
| Downloads crowded out queries | They went on for two more minutes, with 86 failures |
| Eight slow hosts held the gateways' places | A read goes to the address with the fewest under way |
| Cold gateways | Surviving ones refused about as many |
| Borrowed indexes overloaded SeaweedFS | They were read in the same seconds, but a host's extra time did not follow its volumes' traffic |

## Still open

We do not know why those searches of headers missed their owners. A search asks three at most, and an empty owner that does not serve yet is not known to lack its share. A restarted gateway also sees the roster while it fills.
The whole run had 151,000 such reads, over 16 folders, which is little for a real bucket.
