package tipfleet.lab.simulation;

import java.util.List;
import tipfleet.testing.Mutant.Edit;

/** Other ways to move the tip under leases, as changes to the real handover. */
enum Rival {
    /** The product: cut at F, and slide F for whoever is late. */
    SCHEDULED(),
    /** Cap the grants where the longest one ends, and log the tip for then. */
    NO_CUTS(handover(
            "schedule(lastLeaseEnd() <= now ? now : now + lead.nanos(), now);",
            "schedule(Math.max(now, lastLeaseEnd()), now);")),
    /** Revoke every lease, wait for all to acknowledge, commit, and grant again. */
    STOP_ACKNOWLEDGE_GO(
            handover("schedule(lastLeaseEnd() <= now ? now : now + lead.nanos(), now);", "schedule(now, now);"),
            handover("time > now &&", ""),
            handover(
                    "schedule(Math.clamp(lastLeaseEnd(), now + lead.reserveNanos(), now + lead.nanos()), now);",
                    "owing.removeIf(member -> member.lease.end() <= now); switchAt = now;"),
            handover("switchAt - lead.reserveNanos()", "switchAt + 5 * Timing.MILLISECOND"),
            handover("grants.beginEpoch();", "grants.capAt(now); grants.beginEpoch();"),
            new Edit(
                    "protocol.replica.Reads",
                    "waiting.confirm(",
                    "if (grant.until() > grant.stamp()) waiting.confirm("),
            new Edit("protocol.replica.Reads", "lease.current() == null &&", "false &&")),
    /** Cut at F, but give everyone a full lease again and start over if someone is late. */
    ABORT(handover(
            "lead.lengthen(); schedule(Math.clamp(lastLeaseEnd(), now + lead.reserveNanos(), now + lead.nanos()), now);",
            "resume(now); phase = Phase.CUTTING; schedule(now + lead.nanos(), now);"));

    @SuppressWarnings("ImmutableEnumChecker")
    final List<Edit> edits;

    Rival(Edit... edits) {
        this.edits = List.of(edits);
    }

    private static Edit handover(String code, String replacement) {
        return new Edit("protocol.leader.Handover", code, replacement);
    }
}
