# The standard mix beside PostgreSQL

**Problem.** A user who does not pick tipfleet would put the ledger in PostgreSQL, behind a thin HTTP server. `bench/one-core.sh` times two queries on tables that never
change. Nothing compared the whole mix, over HTTP, while blocks arrive.

**Result.** PostgreSQL keeps up with 25 MB blocks on a young ledger. On eight cores a replica carries about three times its rate. At 20,000 requests/s the waits are alike.

## How PostgreSQL is set up

| Choice | Why |
| --- | --- |
| Binary COPY for payments, and one sorted upsert for accounts | The cheapest way in. Accounts have a fill factor of 80, and all but 11 of 144,404 updates stayed in their page |
| A second connection copies the payments | Queries hide them until the block's own transaction commits. One transaction for all (`--copiers 0`) also kept up, in 0.9 to 1.3 s against 0.7 to 0.9 s |
| Three indexes on payments: hash, sender and recipient | The mix needs no more. A payment repeats its block's hash and time, so nothing is joined |
| One prepared statement for each answer, which also reads the newest block | That is one snapshot and one round trip. The plans of a history and of 20 balances were read, and have only index scans |
| Vert.x, with statements pipelined over a Unix socket | JDBC would hold a thread and a connection for each query. It was not timed |
| 8 GB of buffers, `synchronous_commit=off`, minimal WAL, 30 minutes or 16 GB between checkpoints | A read store can take a lost block from the ledger again |

A pipelined Vert.x pool put nearly all queries on its first connection, which would have held PostgreSQL to one core for each HTTP thread. Connections are now used in turn.

Threads and connections were tried once each, for 4 s at 70,000 requests/s. The host was overloaded during the first four, so this ranks little.

| Threads × connections | 4 × 2 | 4 × 1 | 8 × 1 | 2 × 3 | 4 × 2, quiet host | 4 × 4, quiet host |
| --- | --- | --- | --- | --- | --- | --- |
| p99 | failures | failures | 2.7 s | failures | 307 ms | 541 ms |

## Runs

The product was `c6a9e8df`, with PostgreSQL 18.6, on a 32-core AMD EPYC virtual machine. The systems took turns, three times each:
`bench/postgres --turns postgres`, and `--turns tipfleet --first-rate 100000`. A run had 62 to 65 blocks, and seven search steps of 8 s. Every answer was right.

| | PostgreSQL | tipfleet |
| --- | --- | --- |
| Highest rate at a p99 of 10 ms | 33,700; 45,700; 47,600 | 141,500; 154,400; 141,500 |
| Processor time for a request there, beyond imports, in µs | 152; 126; 112 | 40; 38; 40 |
| Highest rate at a p99 of 50 ms | 47,600; 52,000; 61,800 | 168,300; 183,500; 168,300 |
| Processor time there | 127; 115; 94 | 38; 36; 38 |
| Processor time at 20,000 requests/s | 167; 153; 149 | 116; 98; 112 |
| Median wait there, in ms | 0.44; 0.41; 0.39 | 0.61; 0.49; 0.50 |
| p99 there | 4.1; 3.9; 3.3 | 23.9; 3.6; 3.7 |
| Median post there, in ms | 1,174; 855; 826 | 198; 137; 146 |
| Cores at 100 requests/s, which are mostly imports | 1.13; 0.90; 0.88 | 0.29; 0.26; 0.30 |

A block is served when PostgreSQL's post ends. A replica served it about 25 ms after its first durable copy. PostgreSQL's slowest step had a median post of 1.7 s, at 47,600 requests/s.

**A replica that is asked directly collapses under overload.** At 200,000 requests/s, 57 to 66% of the requests failed, while the servers used only 3.1 to 3.3 of their 8 cores. A third failed in one step at
183,500, and in one at 161,300, just after 183,500 had passed. The cause was not found. The client may open 1,024 connections on each of its 11 to 14 threads, and a replica takes 10,000, so look there first.
PostgreSQL stayed busy at 80,000, and failed 0 to 30%.

The highest pass is a generous figure for both. One of tipfleet's runs had 19 ms at 100,000 requests/s, and another 36 ms at 147,900.

## What is left out

- **Forks,** for both. The tables would need a log of old balances.
- **Age.** After two minutes all indexes fit PostgreSQL's buffers. Whether it keeps up once they do not, or through checkpoints, was not measured. Nor did the replica read any archive.
- **Standbys and a gateway.** One database needs no proof of its tip. The replica still proves each answer with its coordinator, which is on the same cores.
- **PostgreSQL's intake.** Its rows are encoded on the client's cores and are not counted. The feed checks, stores and archives each block on the servers' cores.
