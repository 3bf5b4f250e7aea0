# One key with ten million entries

Outcome: nothing crashed or held up another client. Every query was answered or told what to ask instead, apart from two that came just after a burst of blocks.

The ledger had 256 blocks of 40,000 transactions, 3.6 GB in all. One account sent all 10.24 million. Each moved one common token and one new token, and one contract wrote as many logs under one topic.
The fleet had one replica and one gateway, on three cores of a busy machine, with a folder as its archive. Every heap was 1 GB, but the gateway's was 256 MB. A request had 20 s.

| Job | Result |
| --- | --- |
| `import` of 240 blocks | 153 s, with making the file |
| Posting 16 more, and 20 small ones | 27 s, with the fleet's start |
| Sealing the eighth segment, and merging all eight of each list | Done 197 s later |
| `backup`; `export --chain --binary` | 12 s; 25 s |
| Starting an empty replica with a disk of 300 MB | 9 s |

Then 80 queries were asked, once during the sealing and once of that empty replica. They covered each REST list at 1,000 items, in both orders and from the middle, Etherscan's lists up to their last page, `eth_getLogs` over all blocks, and whole blocks.

| Query | Result |
| --- | --- |
| Pages, counts and look-ups | Answered within 1.5 s; a block's receipts took up to 3.2 s |
| The account's `/assets` | `too_many_assets` within 1.1 s |
| `eth_getLogs` that matches everything | "Block range too large" within 1 s |
| Etherscan's NFT transfers of the common token, which has none | "Ask for fewer blocks" after 5.7 to 7.4 s |
| A count, and a search for a rare key, seconds after the posts | Refused three times each, [while the new blocks' logs were read](bugs/serving/restart-refuses-histories.md) by the look of it. The empty replica answered both |
| Another client's balance, 1,272 times meanwhile | None refused; the longest took 0.59 s |

## A second run

The same 256 blocks lay above 16,100 small ones, and 0.7.0 imported them. The fleet had two replicas with disks of 1.5 GB, and a gateway with a stand-in for its upstream node. They shared four cores with builds.

| Job | Result |
| --- | --- |
| The backfill of `TOTALS` | Under 5 minutes. The count was then exactly right, at 10,256,940 |
| A block's 120,000 payments; a token's balance | 2.6 s; 0.4 s |
| A stream from below those blocks | All 340 headers, at once |
| A rewind that gave up 155 of those blocks | 23 s. The count was right 2 s later, at 4,056,100 |
| The 80 queries, before and after it | As in the first run. One list of 10,000 rows was refused once, and then answered |
| Another client's balance, 3,400 times | None refused; the longest took 2.7 s |

No replica logged a warning. Apart from the counts, only statuses and the lengths of lists were checked.

## A fold

A third ledger had 200 more of the account's transactions in each small block, so that it filled a period. Four replicas with disks of 900 MB shared the same cores. The count of 13,484,800 was right, and each replica had sent over 100 searches to other owners.
The bases of histories, states, headers and hashes were in the archive within 3 minutes, with no warning. That of `EVENTS` was not yet there when the run had to end, after 6 minutes. The 80 queries were not asked of this fleet.

That ledger was then run again, with the fleet on two cores that builds shared. The fold of `EVENTS` ended 8 minutes after the last post, with no warning from a replica. It had been waiting for its input:
the merge of its period, which follows that of `ASSETS`, was half done after 6 minutes. The count was right, and another client's 2,296 balances were all answered, the longest in 0.73 s.
The 80 queries were then asked of those four replicas. Each was answered or told what to ask instead at its first try. Pages of 1,000 took up to 0.6 s, and Etherscan's lists of 10,000 up to 2.3 s.
The NFT transfers of the common token got their advice after 8 s. Again only statuses and lengths were checked.

**Not shown:** a backfill of `EVENTS` or `ASSETS`, and a slow archive.
