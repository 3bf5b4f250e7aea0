package tipfleet.ingest.publish;

import tipfleet.protocol.ledger.Hash;

/** The body of {@code POST /v1/ledger/head}: whether the ledger has left the fleet's head. */
public record HeadReport(Hash head, Boolean lost) {}
