package tipfleet.storage.repair;

import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SortedRun;

/** The parts that a read or a listing has found bad in the archive, until each has been checked and mended. One thread owns it. */
public final class PartRepairs {
    /** Many replicas may meet the same damage, so their turns are spread over this time. */
    private static final int PATIENCES_FOR_ALL_TURNS = 2;

    /** Several times what a replica takes to cut one segment's worth, after which it renews its claim. */
    private static final int PATIENCES_PER_CLAIM = 12;

    /** Runs are cut by way of the block records, and bases are merged from runs. */
    private static final Comparator<Part> INPUTS_FIRST = Comparator.comparing(Part::canRebuild)
            .thenComparing(part -> part.run().kind().isBase());

    /** When the part was first suspected, when to look again, and what another replica's claim said at the last look. */
    private record Wait(long sinceNanos, long dueNanos, Optional<Bytes> claim) {}

    private final ObjectStore archive;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final HistoryTiming timing;
    private final Map<Part, Wait> waiting = new LinkedHashMap<>();

    /** Those that are known to be bad. A failed read alone proves nothing. */
    private final Set<Part> lacking = ConcurrentHashMap.newKeySet();

    public PartRepairs(ObjectStore archive, ArchivedRuns archived, ArchivedCatalogs catalogs, HistoryTiming timing) {
        this.archive = archive;
        this.archived = archived;
        this.catalogs = catalogs;
        this.timing = timing;
    }

    /** Lists a sealed run, which finds missing parts far sooner than reading them would. */
    void lookForMissing(SortedRun run) throws IOException {
        List<Part> missing = archived.missingParts(run);
        if (catalogs.newest().runs(run.kind()).stream()
                .anyMatch(each -> each.run().equals(run))) {
            lacking.addAll(missing);
            missing.forEach(archived::suspect);
        }
    }

    /** The next part that this replica should check now, if there is one. Until it is {@link #checked}, it comes again at ever longer gaps. */
    @Nullable
    Part takeDue(Duties duties) throws IOException {
        long now = timing.clock().getAsLong();
        long patience = timing.patience().toNanos();
        for (Part part : archived.takeSuspects().stream().sorted(INPUTS_FIRST).toList()) {
            long turn = Math.min(duties.turn(part), duties.turn(part.run().mark() + part.index()));
            waiting.putIfAbsent(
                    part,
                    new Wait(
                            now,
                            now + patience + PATIENCES_FOR_ALL_TURNS * patience * turn / duties.fleetSize(),
                            Optional.empty()));
        }
        for (Map.Entry<Part, Wait> each : waiting.entrySet()) {
            if (now - each.getValue().dueNanos() >= 0) {
                Part part = each.getKey();
                long since = each.getValue().sinceNanos();
                Optional<Bytes> claim = new RebuildClaim(archive, part).read();
                if (claim.isEmpty() || claim.equals(each.getValue().claim())) {
                    each.setValue(new Wait(since, now + 2 * (now - since), Optional.empty()));
                    return part;
                }
                lacking.add(part);
                each.setValue(new Wait(since, now + PATIENCES_PER_CLAIM * patience, claim));
            }
        }
        return null;
    }

    void checked(Part part) {
        waiting.remove(part);
        lacking.remove(part);
    }

    /** One that is known to be bad. Any thread may ask. */
    public Optional<Part> anyLacking() {
        return lacking.stream().findAny();
    }
}
