# After a restore, a gateway gave an older block than Ledger-After named

Found by a model that checked answers. A backup of block 50 was restored beside a running gateway, which then answered from it for a header that named block 101.

**Cause.** A front remembered that the tip had passed a block, and took that to hold for ever.

**Fix.** The memory is kept by generation, at replicas too. Forgetting it when a new generation is heard of would not do, since the first request is let through before its own poll has come back. So the generation is compared
again when the answer arrives, and a request that fails that starts over. An upgrade to a WebSocket has no answer, so it makes one call for the purpose.

**Test.** `GatewayTest.blockInLedgerAfterIsCheckedAgainInANewGeneration`.
