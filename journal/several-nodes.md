# Several nodes, and several followers

Outcome: each node has a whole follower loop of its own, so failover is the same thing as running two followers.

## The problem

Release 0.4.0 took one node. One unanswered call held the tip for 60 s with no log line, one stray -32601 ended the
process with a status that systemd never restarts, and a batch that was refused as too large was sent again for ever.

## Failover

| Option | Against |
| --- | --- |
| A list of URLs in the client, trying the next after an error | One block would be read from two nodes that may be on different branches. A node that answers but has stopped is never left. |
| One loop, with a poller for each node to pick the best | It needs a rule for "best" across forks, and a hung call still holds the loop. |
| A loop for each node | Every node would be asked for every trace. |

Two followers had to be safe together anyway: each posts with `after`, and replaces a head only if its own node had that
head, or the head has stood still for three block intervals. With that rule, the third option needed one addition. A loop
that did not publish last waits until a block has been unpublished for 1 s. So one node does the tracing, and losing it
costs 1 s whether it dies, hangs, lags or lies.

I considered asking the node whether it has the fleet's head, to spare a restarted follower its wait. But a node stores
a block before it adopts it, so having a block does not mean having left it.

## Batches

Nodes refuse a large batch with 413, with -32600, with -32005 or with an error for each call, and some take none. Reading
their messages would never be complete. Halving at every failure would let a 5% error rate shrink batches to one call.
So a batch is halved at its second failure in a row, and the smaller size is kept, for a minute, only if it then works.
Calls about a block that a fork took away fail at every size, and teach nothing.

## Time-outs

A head takes a millisecond and a trace may take a minute, so no one limit fits. Each method is allowed four times what it
lately took, at least 2 s, and twice as much after a time-out. Sending a second copy while the first is still running
would be quicker, but doubles the load of a node that is slow because it is loaded.

## A fork that is too deep

The coordinator already raised an alarm when it refused such a block, but the follower saw that the block would be
refused, and never posted it. It now posts it, staged. No new message was needed, and the alarm ends as it does for any
publisher. It first compares the fleet's first block with the node's, so that a node of another chain raises nothing.
