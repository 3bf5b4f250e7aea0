# The gateway's cache gave a reply that named no block in the tip's name

Found by a model that tested the API. While old heights were being indexed, `eth_getLogs` gave an error that names no block. The gateway went on giving it, now under the tip's name, when replicas gave logs for that block.

**Cause.** Every reply was offered to the cache, and every hit named the tip.

**Fix.** Only a reply that names its block is kept.

**Test.** `GatewayTest.replyThatNamesNoBlockIsNotCached`.
