# The archive's interface, and the fleet's id

Outcome: one small object store with deadlines, behind a marker that turns "empty" into "away"; and a random fleet id that
folders, links and the marker carry.

## The problem

Recovery, bounded disks and several feeds each need a durable place outside the nodes. Recovery believes a listing that shows
no newer record, so an empty answer from the wrong place would lose tips. And in 0.4.0, a replica from an earlier fleet with
the same credentials made the new coordinators drop their own chain.

## Which server and client

These were measured before the design, with one core for each server and signed requests. Other work shared the machine, so
the processor times are more trustworthy than the waits.

| | SeaweedFS 4.18 | MinIO 2025-01 | Garage 2.2.0 | rclone 1.73.3 |
| --- | --- | --- | --- | --- |
| Start to first PUT | 2.5 s | 0.4 s | 0.4 s | 0.1 s |
| Server's time for a PUT of 25 MB | 364 ms | 93 ms | 115 ms | 164 ms |
| Server's time for a GET of 4 KiB | 490 µs | 930 µs | 1,800 µs | 1,500 µs |
| Conditional writes | kept | kept | ignored | ignored |
| Syncs in three PUTs | 0 | 3 | 0 | 0 |

MinIO is the test server because it was the only one that synced. Since two of four ignore conditions, no promise rests on them.
rclone answers a range with 200, so the client checks `Content-Range`.

The AWS SDK with url-connection is 8.9 MB and took 210 to 650 µs a GET. With its Netty client it is 13.2 MB, declares another
major line of Netty, and took 800 to 2,800 µs. MinIO's client brings 21 MB. Signing by hand took 100 to 200 µs, but would be
ours to keep right. So we began with the SDK and url-connection, in commit `f35f898`.

That client never tells the JDK an upload's length, so `HttpURLConnection` collects the whole body on the heap before it sends
any. A merged run would have ended a replica. A test still holds an upload of 100 MB to under 20 MB of allocation.

**The wrong guess was that warm figures matter.** On real one-core machines the archive's threads took 6 to 13% of a replica, and
the compiler as much again, because a replica makes too few calls for the SDK's pipeline ever to become warm. Over plain HTTP the
SDK also hashes each body for the signature. So now only its signer and its readers of credentials remain. Requests go out on the
pooled Netty client that the APIs use, the body is covered by its CRC32C alone, and the kernel sends files.

`S3Benchmark` gives the whole process's time for each call, with its compiler, from a cold start. The machine was shared and
busy. The SDK's column is one run, and ours is the range of three.

| Call | SDK's client | Signer and Netty |
| --- | --- | --- |
| GET of 4 KiB, the first 1,000 | 5.0 ms | 2.2 to 2.7 ms |
| The next 4,000 | 2.1 ms | 0.51 to 0.69 ms |
| After 15,000 | 0.86 ms | 0.23 to 0.26 ms |
| PUT of 1 MB | 11 ms | 12 ms in pieces of 64 KiB; 2.9 ms as one buffer, in one run |
| PUT of 20 MB | 87 ms | 9 to 11 ms |
| Download of 20 MB | 42 ms | 41 to 77 ms, so no gain |

Two things that the SDK did had to be written again: repeating a 500 or 503, and signing with the server's time when this host's
clock is wrong. Signing by hand would save about a third of the calling thread's time, which did not seem worth owning it with no
Amazon to test against.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to read the marker | Before each write, and after each miss and listing. It costs one small GET. | Once at the start misses a mount that goes away. A cached check would rarely hit, since records are 2 s apart. |
| How deadlines hold | A folder's calls run on a pool, and the caller waits with a timeout. | On the caller's thread, a hung mount would hang it. |
| Who owns a download's file | The caller's thread opens and closes it. | A transfer that outlived its timeout could write over the next attempt's file. |
| Checksums in a folder | None; each format has its own. Files stay plain, so S3 tools can copy them. | A trailer or side file would make a folder and a bucket differ. |
| The upload's checksum | CRC32C, which the server checks, taken before the digest is verified. | MD5 is universal but many times slower. |
| A block's key | Its hash and its digest. | By hash alone, the same block in two file formats would change an object. |

## The id

- **Derive it from the credentials?** Then three nodes agree with no race, but two fleets with one set of credentials get
  one id, which is the very fault.
- **Draw it in `--create`, and agree through the marker.** Chosen. `--create` runs on each node, so it takes a marker that is
  there already, unless the archive has records.
- **Let an empty node read it from the marker?** A mistyped `--archive` would then label the folder for good, and no empty node
  could start while the archive is away. So it comes from a coordinator's link. Only a coordinator falls back to the marker,
  because after a total loss nobody else has it.
- **Two nodes with no id** may link, since empty coordinators must talk before a restore. That link closes when either learns
  one. Without the closing, a replica could keep its link and never learn the id.

A replica's folder from 0.4.0 has no id to compare. We first meant to have coordinators write their chain to the archive at the
upgrade. The newest record already is that, and it also keeps such a folder out of a fleet that was created afresh.
