# The first check of the new query path, and what is left

Three models that wrote none of the code tested it for 25 to 30 minutes each, on an overloaded machine, so none judged a deadline. A fourth read the tests that had been replaced.

## What they found

| Find | Outcome |
| --- | --- |
| **Loss:** a returning replica deleted the last good copy of an abandoned tip | A regression, [undone](cheaper-blocks.md#abandoned-blocks) |
| **Wrong:** a repeated line on a pipe made `publish` end half a fork | Fixed |
| **Wrong:** two fleets founded on one import took each other's tokens | [Fixed](ledger-token.md) |
| **Wrong:** an unended branch that was staged already, deep, or a return was not refused after 30 s | Fixed, but for a `publish` that has just started. That is [a known issue](../docs/known-issues.md) |
| A gateway that had lost the archive did not try a second replica | Fixed. Only the tester's script shows it; the suite has no test |
| A bucket's address that fails at once took most requests | Fixed |
| One hung upload holds a feed's archiving for a minute, as in 0.8.0 | Open |

Two of the testers saw no wrong answer in about 130,000 checked answers, with failing gateways, owners and archives, rewinds, a restore, and upgrades from 0.8.0 in both orders.
No tester has seen the fixes of the second to fourth rows. 
A later tester used nine replicas in three zones on four cores, and so judged no deadline either. It cut links both ways and one way, emptied zones, rewound and restored while a zone was cut off, and upgraded from 0.8.0 a zone at a time in both orders.
About 41,000 requests and 7,000 WebSocket batches over old history got no wrong or older answer, and none hung. It found [three wrong answers on pipes](bugs/publishing/silent-pipe-serves-dead-branch.md).

## Not explained

- One `chaos --bucket` run on five busy cores broke P3, P4 and SERVICE, and its logs were lost. A like script then kept every promise three times on 32 idle cores.
- A fault run with five rewinds and an archive put back broke P3 and SERVICE on four cores, and so did 0.8.0. It has not been repeated on an idle machine.
- After a rewind of 400 blocks, two replicas on starved cores took 56 s to catch up.
- A cold fleet that gets 1,500 requests/s at once fails some hundreds, mostly with `history_unavailable`.

## Tests that became weaker

- `SmallHostTest` has eight rows of 90 to 400 links as expected failures, which 0.8.0's simulation passed. That is a real regression for gateways with `--urls`.
- `SimulatedOverloadTest` asks for 0.8 of capacity within 300 ms, where it asked for 0.9 within 1 s. It runs three seeds in place of 12, though all 12 passed once, and has lost its unequal fleets.
- Only a simulation now shows that sealing and tip records get through an archive that queries have filled.

## Targets that are missed

- The serving path grew by about 3,000 lines, where it should have shrunk, and the gateway has as many constants as before.
- In a true overload of real processes, 0.24 to 0.30 of capacity was answered within 300 ms, against 0.8. [The hub's entry](one-hub.md) has a variant with 0.53.
- On fast cores a gateway costs 5 to 23% more than in 0.8.0.
- Abandoned blocks are still read back, runs are still cut at every owner, and nothing has been done for blocks with many logs.
- Of the work on balancers, training and restarts, only the throttles after a rewind and a gateway's restart are done, and that is calm after 12 s, not 10.

[Where the time goes](where-the-time-goes.md#what-stands-in-the-way) lists what stands between 400 replicas and the target.
