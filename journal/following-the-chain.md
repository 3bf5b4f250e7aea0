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
