# Prompt refusals from a starved or stuck replica

Deadlines now count from a request's arrival, and another loop stands in for one that a hung disk has stopped. Neither makes refusals prompt in every case.

## After every node loses power

The run that had failed twice on an overloaded machine kept P3 on the same code at a load of 15 to 25. With the restarted nodes on three busy cores it failed
every time. Asking the kernel how long each late request had been there showed up to 10 s in all, of which the process had known of 1 to 2 s on average.

Clients send their whole backlog to the first replica that turns ready. A request then waited in the kernel, for up to a second in the round that read it, for the
poll, and for up to a second in the round that answered it. Its deadline of 1.5 s began only after the first two, and no timer could fire during a round.

Now a loop that has not read its sockets for 100 ms asks the kernel for each request's age, and the replica's and the gateway's deadlines count from there. The replica
answers in slices of 100 ms, and refuses what has waited a second. Of 200 slow calls that had lain unread for 0.9 s, all were answered before, over 8 s; now at most 12 are, and the rest are refused.

That did not cure a whole fleet on two cores, where the slowest refusals took 2.9 s before and 2.6 to 3.5 s after, on a busier machine. Each query loop had a tenth of a
core there, and a new connection cost it 0.2 ms whether it was answered or refused. No deadline helps with 1,024 of those.

## A hung disk

A page fault in a mapping stops the event loop, and with it every deadline. Under a stopped FUSE server, clients waited until their own timeouts for as long as the fault lasted.

| Option | Verdict |
| --- | --- |
| Ask the kernel before each mapped read whether the page is there | Not built. It is a system call for each of a look-up's ten or more probes |
| Have a timer in the kernel end the process | Not built. It cannot tell a hung disk from a pause, and a thread that cannot be killed keeps the sockets open |
| Accept all connections on another thread | Not built. Every connection would pay for the hand-over |
| **Watch the loop from the control loop, and accept on a second descriptor of the same socket only while it is stuck** | Chosen |

A loop is stuck if it has a task and uses no processor time, for seven looks in a row. Counting looks makes a pause of the process harmless.

It worked in two of the first three hangs. In the third the whole JVM stopped, most likely because a garbage collection waits for a thread that is in a page fault. Nothing inside the JVM
can prevent that while reads use mappings. Such a replica acts as a paused one: its lease lapses, but direct clients get no refusal. The fault test gives its replicas a large
young generation, so that it tests the stand-in, and for the same reason a seeded run draws no hung disk.
