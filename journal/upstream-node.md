# Standing in front of a node

Outcome: a gateway asks the replicas first, and then names their block to the node by its hash, so `eth_call` keeps P1 and
P2; what cannot be pinned names no block.

## The problem

A wallet cannot send a payment or read a token balance from replicas, so it needed two URLs. Through the node's, it saw
blocks that the fleet had not reached, which is the fault that the fleet exists to remove.

## Finding the block

| Option | Against |
| --- | --- |
| Rewrite `latest` to the tip's height, as proxyd does | After a fork, that height is another block on the node. |
| Take the tip from the gateway's own poll | A batch's other calls could be answered from a later tip, and `safe` or a height still needs a replica. |
| Put a look-up for each pinned call into the batch that the replicas answer | One more hop for a lone `eth_call`. |

The third needs no proof of its own: whatever tip the replicas' answer names was the tip while the client waited. For
`latest` the look-up is `eth_blockNumber`, since the answer's name has the hash, and a block with its transactions' hashes
can be megabytes.

## Errors

Nodes use -32000 both for "header not found" and for "insufficient funds". The first must become a retryable refusal, and
the second must not. Matching words would differ for each client. So after an error the gateway asks for one balance at the
same hash: if that fails too, the node lacks the block. Only a revert keeps its block's name, with fixed words, since other
errors are worded by the node and would break P1 after a change of client.

A refusal is HTTP 429, which ethers repeats unasked. Repeating a send gives "already known", which a wallet shows as a
failure of a payment that went through. So a request with a send is never refused once the node has been asked.

## Repriced payments

viem notices a replacement only if it has read the original with `eth_getTransactionByHash`, and replicas have no pool. So
a miss goes on to the node. The node may have the transaction in a block above the tip. Passing that on would let a client
see a block and then fail to find it, so it is shown as pending, which is what it is as of the tip.

That makes an ordinary read depend on the node. So the wait is 1 s, the replicas' null stands after it, and when every
slot is taken the look-up goes to the replicas alone.

## One call to a request

Batches to the node would save packets, but nodes limit them in many ways, and the follower's answer to that is to retry,
which a send forbids. Calls go singly, eight at a time, or in order if the request sends.
