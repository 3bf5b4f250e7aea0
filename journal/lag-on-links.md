# The lag of a link

**Outcome:** a gateway sizes its pings, its windows and its patience by the delay that it sees on each link. A small replica now leaves an overload at loads where it used to stay in it. At higher loads, or with hundreds of links, it still stays.

## The problem

[A fleet with 90 links to each replica](zone-loss-on-machines.md#45-replicas-with-90-links-the-same-collapse) stayed overloaded at its usual load. That shows on four cores too. One replica shares a core with a tunnel that spends 250 µs on each packet.
Three gateways have 30 threads each, two calls in five read an archive 25 ms away, and clients ask again after 250 ms. With one replica there are no hedges, and no spilling or benching, so these runs say nothing of those.

## What each part gains

These are single runs at 280 requests/s, after 5 s at 840, on a machine that other work shared. Each part was forced on by a constant.

| Forced on | Waits were normal again after |
| --- | --- |
| Nothing | Not within 20 s, with 12 packets an answer in place of 6. In a later run, 10 s |
| No ping until a reply is 150 ms late | 15 s |
| That, and a wait for room of 50 ms, newest first | 10 s |
| That wait, and windows of one call | 10 s, and the median stayed near 40 ms |
| Late pings, and windows of one | 5 s |
| All three | 5 s. With 210 links, 15 s |
| Windows of a fifth of a call, by resting each link | 15 s |
| All three, with windows of a fifth | About 10 s, but a tenth of all calls were then refused |

Late pings and small windows need no new message, and refuse no burst, so those were built.

## The rule

A link's *lag* is the lesser of its last two round trips, beyond the shortest that it has seen, and at most 300 ms. So one stall is no lag, and one quick reply ends it. A ping waits for twice the lag, and silence counts from its end.
Past 100 ms, which is twice what full windows should cause, the window shrinks with the square of the lag.

The price is that a replica which dies while it lags is given up as much as 300 ms later.

The builds then took turns at 340 requests/s, with 5 s at 900. These are the 10 s that begin 15 s after the surge.

| | Failed | Median wait, ms | p99 | The core was busy |
| --- | --- | --- | --- | --- |
| Before | 6.7, 5.7, 2.1% | 476, 441, 459 | failed in all | 100, 100, 99% |
| After | 0.1, 0, 0.3% | 140, 13, 186 | 2.9 s, 81 ms, 2.7 s | 85, 67, 91% |

So it was better each time, but calm only once. In the 5 s before the surge the medians were 6, 5 and 217 ms before, and 12, 35 and 205 after. Those are too noisy to show or rule out a cost in calm. At 280 requests/s it was calm 5 to 10 s after each of two surges, and 10 s after a stall of 4 s.

## The simulation

`SimulatedSmallHost` has the product's queues, windows and pings before one such replica. Its packets are dearer than the tunnel's, so compare only within the table. Each cell is the highest of four loads that was calm again 30 s after a surge, with all
three seeds, in requests a second. Calm is a median under 150 ms. The loads are 45, 55, 65 and 75% of what the core could carry.

| | 12 links | 90 | 200 | 90, with imports that take a third of the core |
| --- | --- | --- | --- | --- |
| Before | 234 | none | none | none |
| **As built** | 338 | 263 | 189 | 166 |
| Shrinking from 60 ms | 338 | 263 | 189 | 166 |
| As built, and refusals after 50 ms in an overload | 338 | 311 | 189 | 166 |
| That, and no routine or repeated ping on a link that has just been heard | 338 | 311 | 273 | 166 |

## What to try next

- The last two rows, on real processes. Only a ping clears a link's mark of being slow, so the last needs the lag to replace that mark.
- Windows of less than one call, or one link for each gateway. Every row fails where one call for each link is over 250 ms of work.
- An unready replica is still pinged every 50 ms on every link. With 90 links and these packets, that would fill the core of a replica that is trying to catch up.
