# Throttled runs

Outcome: while a bucket throttles a run that is no base, such runs are read by a second `ReadSchedule`. It gained in simulation and on one machine, but [did not cure the loss of 60% on real hosts](the-full-size.md#the-second-run).

## The problem

Of 360 replicas, 216 were killed at 180,000 requests/s, and 106,976 requests failed. Each archive host had throttled only about 1,800 reads, so the store seemed to have room.

- A gateway links to 4 of the 12 cells, and one zone had hardly refilled after a wipe. By calculation it then reached no owner for 22% of the shards, or 36% in that zone.
- A search of a hash with no owner reads every unfolded run, about ten. Those needs rose from none to 54,000 a second. Each run is one folder, and by calculation two had filters of about 1 GB, which no gateway had cached.
- A refusal costs the window one place, and 50 answers win it back. So a window that is held down shows only 2% of refusals, and 580 for each gateway is what 20 s of that gives.
- The window served all folders. Up to 24,000 requests failed in a second, though only about 7,000 lacked an owner.

The hosts counted refusals for the whole run only, so their time is inferred. They were also busier than usual, and slowness may have added to the failures.

## What was tried

A throwaway simulation ran the product's schedule in a fifth of that fleet, with a limit for each folder and clients that retry within a budget. These are thousands of failed requests, scaled to the whole fleet, over three seeds.
It had fewer reads than the real run, and recovered sooner.

| The store | One schedule | Runs always apart | **Apart while throttled** |
| --- | --- | --- | --- |
| Throttles each folder | 15 to 30 | 0 | 0 |
| Throttles all folders together, at 1.4 times the usual load | 45 to 54 | 39, in one run | 28 to 38 |
| Only gets slower beyond that load, and has stray refusals | 63 to 73 | 187 to 224 | 68 to 82 |

We built the middle column first, and it tripled the failures of a slow store. Probably a schedule with few reads takes the store's queue for its usual speed, and so never counts it as full.
With the last column, the slowest chore took 0.4 s, as before.

## Wrong guesses

| Guess | Finding |
| --- | --- |
| Gateways read 1,600 times a second, fewer than they had managed before | `tipfleet_gateway_archive_reads_total` also counts reads that are refused unsent. About 1,000 were sent |
| The limit opens too slowly for a sudden load | With no throttling, the simulation refused nothing |
| Hosts that lose time hold the places | Gateways had refused nothing with such hosts at a higher rate |

## Not done

Linking to more cells when most replicas die would remove most of these reads. But it opens thousands of connections [in the worst second](gateway-shares.md), and nothing has measured that.
A window for each folder would need a second rule for a new bucket, whose folders share one rate. Old runs of histories still share the hot runs' schedule.

## A small real fleet

Four replicas with 200 MB disks and a gateway served a computed archive of 1.4 million blocks of 250 KB, with stray errors. Surges had 250 or 400 requests/s, and three replicas were killed. These are single runs on a busy machine.

- With 100 reads a second for each folder and one replica left, 23% of 11,877 requests were refused, against 31% before the change. Refused pages of a block's transactions fell from 159 to 3.
- With that limit, or 400 reads for the whole bucket, sealing went on, and the probe was never refused once a surge had ended. No refusal took over 1.7 s, and no answer was wrong or falsely "not found".
- With 20 reads for each folder, neither build sealed in two minutes, and both refused a few requests between surges. The fleet's own reads of the marker were throttled.
- A pause of the archive for 8 s held the tip for 9 to 10 s in both builds. No new block reached the replica, probably because [nobody could say that its hash was new](bugs/publishing/old-fleet-stops-without-archive.md).
