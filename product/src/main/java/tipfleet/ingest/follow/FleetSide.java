package tipfleet.ingest.follow;

import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.reader.StartState;

/** What the loops of all nodes share about the fleet. Each part is safe for any thread. */
record FleetSide(
        FeedClient feed,
        FleetChain chain,
        StartState startState,
        PostedBlocks posted,
        BranchChoice choice,
        LossReports losses,
        AccountAudit audit) {}
