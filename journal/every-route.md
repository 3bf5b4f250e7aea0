# Every route, in every way of asking

**Problem.** The standard mix had been tuned, and little else. A batch of 20 balances [cost 2.5 times](beside-nginx.md#other-ways-to-ask) one REST query for them, and a port took only 2,000 WebSockets.

All figures are from `bench/routes`, on four cores of a busy shared machine, which also ran the client. Turns of one row differed by a third.

## The survey

These are a replica's microseconds for one request, before any change, as medians of three turns. It had one full-size block with tokens, and 60 of Ethereum's size. Small requests were pipelined.

| Request | Bytes | Time |
| --- | --- | --- |
| A header, balance, transaction, receipt, count or short history | up to 1,073 | 7 to 27 |
| Etherscan's `balance`; `txlist` of one row | 60; 1,145 | 13; 55 |
| 100 headers; 100 balances; 100 transactions of a block | 12,463; 10,156; 88,052 | 26; 604; 328 |
| 25 assets; 25 logs; 25 transfers | 1,585; 15,115; 11,387 | 132; 221; 1,884 |
| 1,000 transactions of the chain; of a history | 925,875; 845,040 | 4,079; 10,143 |
| 1,000 transfers, by REST; by Etherscan's `tokentx` | 445,964; 602,334 | 8,587; 13,889 |
| The payments of an Ethereum block; of a full-size one | 55,880; 17,140,866 | 1,357; 115,714 |
| A batch of 1,000 balances; transactions; receipts | 54,881; 1,256,194; 2,561,394 | 6,641; 23,750; 37,222 |

A short page of sealed transfers costs most for its size. The likely cause is that a run names groups of transactions, which are read whole. That was not changed.

**A wrong guess.** A single JSON-RPC call first seemed to cost five times its REST twin. The client pipelined, and the port overlaps only REST requests, so each call paid for its own poll.
With one request on each of 64 connections, as real clients ask, the gap went.

## Batches

Each call of a batch was written into a buffer of its own, with budgets of its own, so that calls could wait for old history side by side. Now that happens only on threads that may wait.
Calls about one block also share its `ethereum` member, and the parser no longer keeps a second set of names. The three were measured only together, with two fleets taking turns.

| A replica's microseconds | Before | After |
| --- | --- | --- |
| A balance by REST; JSON-RPC; WebSocket | 33; 30; 44 | 25; 28; 30 |
| A batch of 100 balances | 855 | 455 |
| A batch of 100 scattered receipts | 4,118 | 5,781 |
| A batch of one block's 200 receipts | 5,448 | 5,108 |

The receipts read over 256 KiB, so they run as costly calls, which may wait and gained nothing.

## Subscribers

Each subscription asked a replica at every tip and every second, and its own id made its answer unique. Turns now carry no id, which the front adds, so equal subscriptions share a call as streams do.
All of them first share one question for the tip, so a wallet's own filter costs a replica nothing until the tip moves.

The limit of 2,000 stood in for memory. A socket could hold 256 KiB of an unfinished message and 64 KiB unsent without counting, which is 6 GB for 20,000. Both now count against the port's budgets.

That machine allowed a process 20,000 file descriptors, which leaves a gateway 14,458 connections. So these are for 14,000 subscribers, as means of five tips, read by one thread. The time includes the post.

| Subscribers | The last hears | Gateway and replica, for a tip | For a quiet second |
| --- | --- | --- | --- |
| Event streams | 365 ms | 364 ms | 256 ms |
| `newHeads` | 527 ms | 636 ms | 112 ms |
| `logs`, one filter | 443 ms | 480 ms | 106 ms |
| `logs`, a filter each | 1,129 ms, and at most 1,821 | 1,848 ms | 114 ms |

Matching all filters at the front, against one copy of a block's logs, would make the last row cheaper. It was not built, since a full-size block's logs would cross every link.
