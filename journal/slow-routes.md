# Numbered pages, pages of events, and batches

**Problem.** Forty of Etherscan's numbered pages cost 17 times one page with the same rows. Pages of transfers and logs, and batches of receipts, cost 25 to 45 times their floor.

**Outcome.** Numbered pages met their goal of 4. Pages and receipts cost less, but not half. No run settled whether a batch of balances costs at most 1.3 times its REST twin.

Two fleets of one replica shared three cores of a very busy machine, over 700 imported blocks of 200 transactions with logs. They took turns at the same random requests, and gave the same bytes.
Figures are the processor time of replica and gateway, without their compilers, in three turns after two to warm up. The floor is 30 µs a request, 1 µs an item and 0.2 ms a megabyte.

| Milliseconds | Before | After | Floor |
| --- | --- | --- | --- |
| `tokentx`, 40 pages of 100 | 2,600; 2,950; 2,720 | 317; 303; 327 | 5.7 |
| `tokentx`, one page of 4,000 | 160; 129; 170 | 99; 110; 117 | 4.5 |
| 1,000 transfers of a token | 35.7; 39.7; 31.9 | 19.8; 20.3; 20.4 | 1.1 |
| 1,000 transfers of an account | 28.2; 33.9; 31.5 | 18.7; 18.4; 19.2 | 1.1 |
| 1,000 logs | 24.3; 32.7; 29.5 | 20.9; 21.2; 22.4 | 1.2 |
| A batch of 20 receipts | 2.64; 1.43; 1.92 | 1.26; 0.98; 1.05 | 0.06 |
| A batch of 1,000 receipts | 39.7; 44.6; 44.8 | 41.8; 37.0; 35.3 | 1.5 |
| A block's receipts | 4.9; 4.3; 5.1 | 4.2; 5.1; 5.6 | 0.3 |

Four changes were timed together there. Only the profiles' shares below tell them apart.

## Numbered pages

A page read every row before it, in steps of 1,000. Those steps count against the request's limits, so the point where a replica gives up must not depend on what it remembers.

| Option | Verdict |
| --- | --- |
| Keep the decoded steps | Not built. Each takes megabytes, which would reach the old generation |
| Keep the cursor at each page's end | Not built again. It gave 2.5 in a trial, but a replica that had it would count fewer reads than one without |
| **Keep each step's outline: its rows' places, and what it counts** | Chosen. The ratio went from 17 to 2.9, and is 3.4 for `txlist` |

An outline names the highest block that its step could see, and holds only on a chain with that block. So forks and rewinds need no notice.
A rising list's outlines outlive new blocks. A falling list's do so only with a fixed `endblock`. The pages within the first 1,000 rows still read all before them.

## Transfers and logs

1. **One pass over the logs.** Each level of JSON sought its value's end before the next level went in, so a topic was passed four times, and then decoded. Now a walk goes in first, and only logs with two or four topics are decoded. Matching fell from 31% of a page of transfers to 14%. For logs it stayed at about 20%, of a smaller whole.
2. **Positions once.** Each range of transactions read the block's list of positions twice. Neighbouring ranges now share a frame. That fell from 14% to 12% for transfers, and to 8% for logs.

What is left: reading and decoding transactions takes 40 to 45%, matching 14 to 21% and rendering 10 to 12%. A row of 450 bytes needs a transaction of 2,400, which is copied three times. The floor leaves that out.
Off the event loop each read also has a `posix_fadvise`, for 5 to 8%. Trying the page cache first would save it, and was not built.

## Receipts

1. **The member's size.** A receipt read its block's `ethereum` member only to count its bytes. A replica now remembers 4,096 sizes. That part fell from 17% to 5%. The requests were about 30 blocks; receipts scattered over a long history gain nothing.
2. **A longer first read.** A transaction with a receipt takes two reads, since the first has 512 bytes. With the block's mean size instead, 1,000 receipts took 53, 49 and 51 ms against 57, 43 and 45, and 1,000 rows of a history 26, 28 and 34 against 23, 25 and 34. It was taken out, by the commit "Take the longer first read out again".

What is left of 1,000 receipts: the search of the runs 22%, reading the transaction 18%, rendering 20%, and copying results that were made side by side 7%.

## Batches of balances

Of a replica's time for 20 balances, parsing took 16%, the look-ups 22% and system calls 23%. The floor is 0.05 ms.

1. **No general parser for the usual calls.** Jackson reads through a `Reader` when it keeps no table of names, and builds a map for each call. `PlainCalls` takes 3.5 to 6.1 µs for 20 calls, against 13.6 to 14.6, in seven alternating turns in one process. In three alternating pairs of warm processes it took 3.5 to 4.8 µs against 7.5 to 9.9, and for one call 0.17 to 0.20 against 0.53 to 0.69.
2. **Prefetching a batch's look-ups**, as REST does. A replica took 330 µs with it and 282 without, so it was taken out, by the commit "Take the prefetch of batches out again". That run was far from warm, and deserves repeating on a quiet machine.

In that run, through the gateway, a batch took 726 µs before and 510 with the new parser, and REST took 736 and 851. Unchanged code differed by 15%, at ten times its warm cost, so no ratio follows from it.

## The worst that is left

In `bench/routes costs`, 25 transfers of the busiest account cost a replica 2,400 µs, and 25 logs 320. [The earlier guess](every-route.md#the-survey) blamed groups of transactions, which are read whole.
The profile shows that reading takes only 15%. Listing all of that account's transactions in a full-size block, and cutting them into ranges, takes 58%. Doing so only as far as the page needs is the next step.
