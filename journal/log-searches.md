# Log searches, and JSON that is never a tree

A search skips by a filter that the feed computes, and answers copy published JSON as bytes. A sparse search over 60 blocks fell
from 24 to 4.8 ms, and a wrong bloom hides nothing.

## The problems

A block that was published with a `logsBloom` of zeros showed its log in the receipt, and `eth_getLogs` gave `[]`. Four receipts of a
transaction with five million empty logs killed a replica, because each member was parsed into a tree. And a batch that had used up its
128 MiB went on reading 16 MiB for each further call, since the budget was checked after the read.

## Whose filter

| Option | Outcome |
| --- | --- |
| Refuse a block whose bloom is wrong | Blocks from 0.4.0 stay unchecked, with no way to tell them apart. Publishers that send a stand-in would break |
| Never skip | Right, and each search reads every transaction |
| Compute Ethereum's bloom | A Keccak for each key, and 2,048 bits that a busy block half fills |
| Our own filter, of 16 bits a key | Chosen. A block of format 1 has none, and is read whole |

It sits in front of the block's member in the same frame, so the store and the archive carry it without knowing.

## What each step gained

`RouteCosts` gives the replica's CPU time for one request over HTTP. The blocks have 200 transactions and 500 logs, and blooms with every
bit set, which is unkind to 0.4.0 in the last column. The machine was shared, and the same code moved by up to a third between runs.

| ms | A block's receipts | 60 blocks, a match in each | 60 blocks, no match |
| --- | --- | --- | --- |
| 0.4.0: trees, after a search of the member's text | 3.2 | 24 | 23 |
| Spans of bytes, and the block's filter | 2.2 | 39 | 0.8 |
| Each key also with its sixteenth of the block | 2.3 | 4.8 | 0.8 |

I had dropped the text search, sure that walking spans would beat it. It was slower: half of the time went into finding where values end,
three times over for each log. Bringing the text search back would have reached 24 ms again. Reading less was worth more than reading faster, and
it costs a second key for each value.

Jackson's streaming parser would also have avoided the trees. But answers need the bytes themselves, and it reports offsets only through an
object for each token. The feed has already checked the JSON and removed its white space, so the span walker is short; a property test holds it
to Jackson.

## Old history

Once blocks are evicted, each block of a search costs reads of the archive, and 2,000 in turn outlast any deadline. The client would get 429 for
ever, and never the words that make it ask for less. So each block of a search, and each call of a batch, is first *drafted* with budgets of its own.
Drafts that must wait do so 32 at a time. A draft counts only if the step would surely have passed in its turn, which keeps the bytes the same on every replica.

My first version told the query's meter of a draft's bytes afterwards. Then 512 waiting queries could each hold 32 drafts before any was seen to be
costly. Drafts now charge the meter as they read. Timed against MinIO, that was still three reads a block. So sealing now also uploads
the members in bundles of up to 32, and a search fetches those ahead of itself.

`OldLogs` posts 2,200 blocks of Ethereum's shape to fleets of one replica, and asks each in turn. The archive was MinIO behind a proxy that added 20 ms to each request, and a budget
of 120 MB evicted nearly all of it. These are the first and third of three rounds, on a shared machine. Every answer had the same hash on all three fleets.

| ms (reads in the third round) | All local | Block by block | With bundles |
| --- | --- | --- | --- |
| 2,000 blocks, no match | 187, 72 | 5,993, 5,247 (6,013) | 389, 358 (67) |
| 2,000 blocks, a match in each | 274, 178 | refused after 10 s | 6,158, 6,072 (4,210) |
| 100 receipts of neighbouring blocks | 68, 22 | 793, 532 (401) | 419, 373 (115) |
| 50 receipts far apart | 15, 10 | 371, 267 (204) | 343, 304 (188) |
| One receipt | 31, 3 | 158, 99 (4) | 139, 104 (4) |

A search in which every block matches still reads each block's file twice. A lone receipt reads its block's file too, since a bundle is 32 times its need; the bundle is fetched
when a second member of it is wanted. Bundles end at fixed heights as well as with segments, because merges forget where segments ended.

## Small requests

Under the standard mix, routing took 11 to 14% of the samples on the event loops of gateway and replica, and over half of that was Netty's decoder of
query strings. Splitting with `indexOf` took routing from 514 to 297 ns a request, as medians of three alternating runs.

What is left is not parsing. A small JSON-RPC call cost 120 to 145 µs through a gateway where the same look-up over REST cost 43, as it changed threads twice.
And the hashes of a block of 200 transactions cost twice what they did, because the call reads over 256 KiB and starts again among the costly ones.
