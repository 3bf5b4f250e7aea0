# A plain fork that took all of a client's finalized blocks hid their rewind

A model that read [the earlier fix](fork-hides-undone-finality.md) suspected it, and a test of one replica then showed it. It was not run on a fleet.
Block 28 was finalized, and rewound. The ledger returned as far as block 30, and a plain fork took all from 25 on. A client that resumed after block 60 got `fork`, and not `lost`.

**Cause.** Each block up to 28 had the excuse of a plain fork. But the client had its mark from the blocks above 30, which never came back.

**Fix.** The client's newest block needs that excuse too. WebSockets use the same check.

**Test.** `StreamTest.norDoesOneThatTakesThemAll`.
