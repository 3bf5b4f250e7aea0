# What the fixes after 0.7.0 cost

`./tipfleet bench --duration 60s --search-steps 8` ran three times for release 0.7.0 (`3f71bab7`) and for `e594cb8c`, alternately, on an otherwise idle 32-core AMD EPYC virtual machine.
That is the standard mix at 20,000 requests/s, on five replicas with a young ledger of 25 MB blocks and forks. Every answer was right. Each cell has the three runs in order.

| | 0.7.0 | With the fixes |
| --- | --- | --- |
| Wait, p99 in the worst 10 s, ms | 5.95, 4.83, 4.48 | 4.64, 4.58, 66 |
| Tip lag, p50, ms | 49, 40, 47 | 40, 44, 51 |
| Tip lag, p99, ms | 64, 54, 128 | 64, 59, 348 |
| A post, p50, ms | 398, 314, 332 | 290, 328, 353 |
| Requests/s on one core, asked directly | 6,500, 5,900, 8,400 | 5,900, 5,900, 5,500 |
| The same behind a gateway | 12,500, 25,000, 25,000 | 8,800, 25,000, 25,000 |
| Seconds that the machine's processors waited for their host | 5.6, 1.7, 1.8 | 1.4, 1.0, 33 |

The first two runs show no cost in waits or lag. The third is far worse. Its host was busy, which probably explains that, but it was not repeated.

One core's rate may have fallen by a tenth. A search of eight steps is too coarse to say, since one stall ends a step: both versions failed rates that they carried later in the same run.

This load reads no archive, and has no faults. The entry of each fix says what it costs there.

## After replicas began to pause their links

The same machine and command ran again for `bf16ea22`, with `--search-steps 0`, so one core's rate was not measured. Every answer was right, and none was refused.

| | 0.7.0 | With the fixes |
| --- | --- | --- |
| Wait, p99 in the worst 10 s, ms | 5.18, 4.35, 4.67 | 4.58, 4.48, 4.64 |
| Tip lag, p50, ms | 585, 46, 41 | 43, 48, 43 |
| Tip lag, p99, ms | 775, 62, 60 | 59, 62, 64 |
| A post, p50, ms | 1,033, 299, 327 | 333, 332, 313 |
| Seconds that the machine's processors waited for their host | 17, 0.5, 0.7 | 0.7, 0.9, 0.4 |

No cost shows. This time the busy host met a run of 0.7.0.
