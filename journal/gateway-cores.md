# What a request costs a gateway

**Outcome:** each thread that a gateway adds makes every request dearer, so the default is two to four threads, each with its own links.

| Threads, at 11,000 requests/s | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Processor time for a request, µs | 68 | 92 | 122 | 152 |
| Wait p99, ms | 9.9 | 11.3 | 14.2 | 12.0 |

These are single runs of 16 s on an eight-core virtual machine, in front of ten one-core replicas.
