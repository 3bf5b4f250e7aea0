# A short suite by one list

## The problem

`scripts/test` took 20 to 55 minutes on four cores, by one estimate, and `--all` took 37.5 on 32. The limits are 10 and 35.

## What is long

The unit tests that were not tagged `long` took about 3,300 s in all, five JVMs at a time on four busy cores. Thirty-two classes had two thirds of that.

| Option | |
| --- | --- |
| Tag about 70 more classes `long` | Maven would then run none of `GatewayTest` when asked for it, and each class would be both tagged and listed. |
| One core for each unit job | Not tried. Most use under one, but many have deadlines in real time. |
| **A class is long if `scripts/long-tests.txt` lists it** | Chosen, and the tag is gone. The list already ordered the jobs. The price is that a class is long as a whole, so the 2,000 seeds of `SimulationTest` left the short suite. |

The short suite now runs 2,552 tests in **8:32 on four cores**, with the build and lint, and with Maven's downloads already made. That is one run, on pinned cores of a 32-core machine
at load averages of 150 to 230. Lint takes 162 s of one of its two lanes, and the three classes with real fleets take 129 s.

## The whole suite

The classes tagged `alone` ran in turn on all 32 cores, for ten minutes. They need idle cores, but not so many: a chaos run leaves its nodes the optimising compiler from eight.
Each now gets 16, so two run at once, and the first starts while the other lanes empty. They share the disk, as the other lanes do. `EvictedHistoryIT` takes 318 s, so narrower lanes would gain nothing.

The store's package was one job of 840 s on four cores, of which it used about one. Its long classes are now jobs of two cores. The store's two simulations keep four, since each used about two
in its first 45 s. The fleets keep four too, because their tests have deadlines.

A simulation of the queue gives 31 minutes, and 29.5 to 33 in nine of ten draws. It has the measured times of six jobs, and draws the others so that the old plan takes its 37.5 minutes.
Many times in the list are estimates, and 40 s stands for unknown.
