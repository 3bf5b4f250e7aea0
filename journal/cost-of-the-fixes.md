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
