# One bill for each request

## The problem

The public proxy counted HTTP requests. A quota of 10 gave 10,000 balances in batches, and 2,753 calls on one WebSocket. It also counted the requests that it refused, so a steady client above its quota got nothing.
A paused coordinator, replica and upstream node each delayed a request by half a second, and nothing told the three apart.

## The design

A request has one `Bill`. It is charged to a token bucket (Bucket4j), and travels with the call as its trace. Quotas, `Ledger-Cost`, `Server-Timing`, the slow log and the status page all read it.

| Question | Chosen | Not chosen, by argument alone |
| --- | --- | --- |
| Where to count | At the two entrances: an HTTP request's start, and a socket's call | Around the backend, which misses streams that share a turn and counts inner calls twice |
| A batch that costs more than the bucket holds | Let it in, and run into debt | Refuse it, which no retry could mend |
| The proxy's quota on a WebSocket | The proxy states it in `Ledger-Quota`, which can only add a limit | Only `--quotas`, which leaves the shipped file open until two files agree |
| Several gateways | Each counts alone | A shared count, which puts a round trip or stale state into every request |
| A name's hash | MD5, with one digest for each thread | MurmurHash3, with which a client could pick a name that has another's share |
| The drain's default | 30 s, but 1 s on loopback, which no cloud's balancer reaches | Until requests stop: a quiet balancer has gaps, and a loaded test would wait it all |

With a quota of 20 a second, a client that sent 78,000 a second for 5.1 s got 301 answers: its saved 200, and 20 a second.

## What it costs

The goal was 2% of a plain request. **It is met only by a gateway with none of the options, and only within the noise.**

Gateways with one thread stood before one replica, and `wrk` asked each in a random order for uncached balances on 256 connections. That is the cheapest request, at 17 to 23 µs, so it is the strictest case.
The figure is the gateway's processor time for a request, without its compiler's: the median ratio of 16 pairs of runs, of 1 or 2 s each. The machine was shared and busy. Two figures are two pairs of processes.
"All options" is `--quotas` with 1,000 evenly used names, `--slow-log` and a trusted proxy, against the old gateway with that proxy.

| Version | No options | All options | Old against old |
| --- | --- | --- | --- |
| Every request has a bill | +4.1% | +11.9% | not run |
| A reused digest, a locked bucket, one clock read fewer | +7.3%, +5.1% | +8.9%, +8.8% | +0.6%, +0.5% |
| Unmetered requests are sampled | +0.3%, +2.1% | not run; that path is the same | -2.4% |

The second row's runs shared their cores with a build. Its three changes were not measured apart.

My wrong guess was that four clock reads and a few counters would cost 0.5%, so that every request could be timed. Trimming them gained nothing that showed. Not making the bill did.
With all options, a profile of the first version gave the bucket 1.8% of the process, making the bill and finding its account 1.3%, and all clock reads, old and new, 3.4%. The rest was not found.

### Each option apart

Paired runs cannot show 1% on a busy machine, so these are the shares of a gateway's processor samples that are in bills, quotas and finding the client. They come from async-profiler, 4 s each under the same `wrk`, and leave out what the extra objects cost elsewhere.

| Options | Share | Above none |
| --- | --- | --- |
| None | 1.7% | |
| `--slow-log` | 3.5% | 1.8 |
| `--quotas`, with one client | 3.7% | 2.0 |
| A trusted proxy, with 1,000 names | 5.2% | 3.5 |
| All three, with 1,000 names | 10.8%, and 11.8% before the changes below | 9.1 |

Three changes, not measured apart, gained that one point: only a sampled bill or the slow log reads the clock, the bucket is locked by a monitor, and the usual `Ledger-Cost` line is encoded once.
The clock was the wrong suspect, at 0.9%. With all three, finding the account takes 2.3%, naming the client 2.1% (mostly MD5, which a proxy cost before there were bills), closing the bill 2.0% and the bucket 1.9%.
One client's whole quota costs less than the look-up alone among 1,000, so misses of the cache are the likely cause: an account is about ten objects. A flat table with each bucket in one word would mend that, but would replace Bucket4j, and was not built.

## What the browser showed

On a live fleet, one client's 24,000 refusals a second made its gateway's p99 0.5 ms and its mean waits 0. Requests over a quota are now left out of both, and of `TipfleetRefusing`.

## Left

- During a drain each response closes its connection, now for 30 s. That was not tried at a high rate, nor behind a real cloud's balancer.
- `archive` includes searches at owners. It is tested with a scripted replica, and not on a fleet with old history.
- A stream of payments that finds nothing sends only comments, and so is free.
