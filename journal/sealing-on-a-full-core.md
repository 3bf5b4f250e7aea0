# Sealing on a full core

**Outcome:** sealing stood still because its thread got under 2% of a full core. It now has the priority of queries, and paces itself.

## The problem

On 45 overloaded one-core machines, sealing fell 111 blocks behind. On 24, nothing was sealed in six minutes, and the window had grown to 4.5 GB. Their archive had nearly all parts of the first segment, and no parity.
All of history's threads together had used 10 to 14 s of each core, a download of 5.4 GB included.

We guessed that replicas waited for each other: `SealingJob`'s patience is as long as the replica's own cut took, with no bound. But the stall needs no second replica. One is enough, pinned to a core beside shell loops that stand for
the threads of queries and the host's network. Nice 9 had been [chosen](sharing-one-core.md) to get a tenth of a core beside *one* busy thread. Beside seven, the sealing thread got 1%.

The patience stays as it is. With a bound of 10 s, one more full replica would begin the same parity every 10 s.

## Options

One replica beside four loops, with 4 MB every 500 ms for 170 s. Each row is one run.

| Nice of sealing | Segments sealed | Most unsealed blocks |
| --- | --- | --- |
| 9 | 5 | 206, and rising |
| 5 | 8 | 122 |
| 3 | 9 | 94 |
| **0** | 9 | 67 |

Our first attempt kept nice 9, and handed the task to a second thread at nice 0 once it was overdue. With 6 MB blocks it sealed nothing in 80 s: a cut is one step, so the starved thread never reached the hand-over.

So the priority is fixed, and the pace changes within a step. A cut takes a quarter of the core, a tenth while the machine is under 20% idle, and all it can get after 40 s or when it is overdue.
Parity reads eight blocks at once and not four, and a busy replica scrubs its disk at a tenth of the usual rate. Those two were not measured alone.

| Beside seven loops, 3 MB every 500 ms for 100 s, three times side by side | Before | After |
| --- | --- | --- |
| Segments sealed | 1, 0, 0 | 5, 4, 4 |
| Unsealed blocks at the end | 194, 225, 225 | 42, 77, 78 |

On 400 real machines that were overloaded for most of a run, ten segments were then sealed. At its end 386 replicas had 59 unsealed blocks, and the worst had 127.

## The price

An old and a new replica served one fleet with 12 MB blocks, at 9,000 requests/s each, which took two thirds of their cores. This is one run on a noisy machine, where a p99 of 40 ms also came with no sealing.

| The worst p99 of 5 s, in ms | First segment | Second | Third |
| --- | --- | --- | --- |
| Before | 247 | 92 | 47 |
| After | 561 | 58 | 74 |

The first segment after a start runs cold code. We did not record which of the two wrote its parity.

## Parity's garbage

One replica reads the segment's 800 MB back for its parity, on the threads of queries. It allocated each byte eight times. These are three rounds of three segments, on one core, from MinIO, taken alternately. The last row has two rounds.

| | Allocated, GB | Collections, s | Core, s |
| --- | --- | --- | --- |
| Before | 6.5 to 6.9 | 1.0 to 2.4 | 5.3 to 9.9 |
| An HTTP answer gets one array of its declared length | 3.3 | 0.16 to 1.2 | 4.6 to 9.0 |
| The digest and the XOR keep their buffers | 4.0 to 4.8 | 0.17 to 1.3 | 5.9 to 9.6 |
| **Both** | 1.0 | 0.02 to 0.16 | 4.6 to 8.0 |

The pauses are nearly gone. A saving of processor time is within the noise.

## Left

Parity follows the cut, and the next segment waits for both. With a tenth of a core, parity alone takes about the minute that a full-size segment lasts. So by calculation a fleet that stays full can still fall behind, slowly. No run has shown it.
The next thing to try is to let different replicas write the parity of successive segments at once.
