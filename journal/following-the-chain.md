# Streams, subscriptions and large results

All three are series of stateless turns, so a gateway proves each one, any replica can take the next, and a slow client holds no snapshot.

## The problem

An exchange and an indexer both got right data from 0.4.0, and neither could adopt it. A burst of 50 blocks gave 16 events. After a reconnection, a fork had
no ancestor. There was no WebSocket, and a block with 21 MB of logs could not be had at all.

## Where a client's branch is remembered

| Option | Why not |
| --- | --- |
| In the event's id | Programs build `HEIGHT:HASH` from their own database, and that must be enough |
| Only among the replica's abandoned blocks | A replica that was benched, or is new, may lack the branch that this very stream sent a second ago |
| Logs kept at the gateway, to send again as removed | About 14 MB a subscriber for a token with 1,500 transfers a block, and lost at a restart |

So an open stream carries its last block and 16 ancestors in its position, and the stored blocks supply whatever lies beyond. Removed logs are read from the
abandoned block, which is kept for ever anyway. A replica that lacks it refuses the turn, and another takes it.

Writing the deposit watcher's steps showed a trap. If reading a block's transactions gives 404, it is tempting to wait for the `fork` event. But the chain can leave that
block and return to it between two turns, and then no event comes and the block is missed. The page says to reopen the stream from the checkpoint.

## Large results

Raising the limit would have let a few clients fill the heap, on the gateway too. Streaming from a pinned snapshot would let a slow client hold one. A later part instead
runs the same call again, with its block fixed by hash, drops what the client already has, and starts at a transaction's index. Only a call that is alone and about one block
goes in parts: a batch must come from one tip, and a range can be split by the client. The price is that a fork in mid-result cuts the body short, after a 200.

Each part is deflated by itself and ends on a byte boundary, so the response is one gzip member and the connection keeps only a checksum between parts. Bodies under 64 KiB are
never compressed, because browsers always ask and it would cost many times the answer.

## Wrong answers with status 200

A cursor's checksum now covers the name of its list. I considered keeping 0.4.0's cursors by checking that the transaction at the cursor's place names the account. The other party
to that payment would pass the check, and lose rows just as before, so they get 400.

Unknown parameters are refused. A list of dangerous names, such as `order` and `block`, would keep more programs working, but `heigth=5` would still give the tip's balance.

## After a rewind

A [rewind](rewinds.md) abandons up to 1,000 blocks, or any number with an operator. The walk down a client's branch ran in one turn and gave up at 1,024. Each step may read the archive, so a long one could time out at every try.
A turn now takes 32 steps. A stream keeps how far it came in its position, and still sends one `fork`. A subscription undoes its blocks newest first anyway.

A rewind past `finalized` must not look like a fork, since the deposit recipe of 0.6.0 would credit again what the new branch repeats. A resumed stream does not say what its client was told.

| How to tell | Verdict |
| --- | --- |
| The mark in the stream's position | The rewind's refusals end every stream, and the position goes with it |
| The client's ancestor is the rewind's base | A later ordinary fork at that block would count too, as when anvil reverts to one snapshot again |
| The walk meets the first block that such a rewind gave up | Chosen. The chain remembers up to 64 rewinds, and the recipe also stops by itself at a fork below what it has credited |

The manual had a shorter recipe, which paged through a history between finalized heights. It kept no hash, so it could not notice such a rewind, and is gone. Cursors name their block by hash, and needed no change.

The follower finds the base by comparing the fleet's headers with the node's. My first search began at the first block, which a pruned node lacks, so it now doubles its steps downwards.
It used to call the ledger lost 5 s after a branch had won, which would have stopped every deposit watcher during a long read. Each new piece now earns 30 s. At first each attempt did, and a feed that refused the last block kept the fleet on a dead branch with no warning.

`FollowerRewindIT` has forks of 17 and 40 blocks. With `-Dforks=400,1000` it passed in 116 s, with transactions in 20 blocks of each branch. With them in every block, the follower took over 90 s to read anvil's first branch.

An ordinary fork during a read made the follower read its whole gap again. It now reads four blocks at a time, and keeps each piece that the node still had afterwards.
