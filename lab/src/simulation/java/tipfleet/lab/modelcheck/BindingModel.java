package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A fleet whose old runs have twins in a backup of a lost history rises to feature level 3. At any time a backup is made or renewed,
 * takes the archive's place, or is copied over it, and the fleet is restored with or without its own state. Once at level 3, the fleet
 * must never read the other history's runs, use a copy that no restore has claimed, or take its own archive for a copy.
 *
 * <p>A store is copied in one step. A fleet that meets the other history below level 3 is outside the rule, so no such step is taken.
 *
 * @param isBinding the leader has written the marker, and the level has yet to commit
 * @param wasReplaced a backup has been put in since the marker was last written
 */
@SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
record BindingModel(
        Flaw flaw,
        History own,
        boolean isAtThree,
        boolean isBinding,
        boolean wasReplaced,
        Store archive,
        List<Store> backups)
        implements StateExplorer.State<BindingModel> {
    enum Flaw {
        NONE,
        /** The level commits first, and the marker follows. */
        LEVEL_BEFORE_MARKER,
        /** An archive of an earlier level counts as the fleet's. */
        UNBOUND_IS_BELIEVED,
        /** A backup has the marker of its source. */
        COPY_IS_NOT_MARKED,
        /** A restore claims whatever it finds. */
        CLAIM_IS_UNCHECKED,
        /** A restore looks only for one record of the fleet's history. */
        ONE_RECORD_SUFFICES,
        /** A backup renews a copy of the other history. */
        RENEWAL_IS_UNCHECKED,
        /** A backup copies an archive over which an older backup was copied. */
        SOURCE_IS_UNCHECKED
    }

    enum History {
        KEPT,
        LOST
    }

    enum Marker {
        UNBOUND,
        COPY,
        CLAIMED
    }

    /**
     * @param runs whose content the runs have
     * @param records the histories that it has a record of
     */
    record Store(Marker marker, History runs, Set<History> records, History newest, boolean newestIsAtThree) {
        static Store unbound(History history) {
            return new Store(Marker.UNBOUND, history, Set.of(history), history, false);
        }

        Store marked(Marker with) {
            return new Store(with, runs, records, newest, newestIsAtThree);
        }

        Store withRecordOf(History history, boolean isAtThree) {
            return new Store(marker, runs, union(records, Set.of(history)), history, isAtThree);
        }

        /** Objects of one name are replaced. The archive's newest record stays the newest. */
        Store under(Store copied) {
            return new Store(copied.marker, copied.runs, union(records, copied.records), newest, newestIsAtThree);
        }

        long bits() {
            long recorded =
                    records.stream().mapToLong(each -> 1L << each.ordinal()).sum();
            return StateExplorer.mix(
                    marker.ordinal(), runs.ordinal(), recorded, newest.ordinal(), newestIsAtThree ? 1 : 0);
        }

        private static Set<History> union(Set<History> one, Set<History> other) {
            return Stream.concat(one.stream(), other.stream()).collect(Collectors.toSet());
        }
    }

    BindingModel(Flaw flaw) {
        this(
                flaw,
                History.KEPT,
                false,
                false,
                false,
                Store.unbound(History.KEPT),
                List.of(Store.unbound(History.KEPT), Store.unbound(History.LOST), Store.unbound(History.LOST)));
    }

    @Override
    public void steps(BiConsumer<String, BindingModel> next) {
        rise(next);
        for (int place = 0; place < backups.size(); place++) {
            Store backup = backups.get(place);
            if (isAtThree || backup.runs() == own) {
                next.accept("backup " + place + " takes the archive's place", replacedBy(backup));
                next.accept("backup " + place + " is copied over the archive", replacedBy(archive.under(backup)));
            }
            backUp(place, next);
        }
        if (isAtThree && mayJoin(archive, own)) {
            next.accept("a restore claims the archive for the running fleet", claimedFor(own));
        }
        if (archive.newestIsAtThree() && mayJoin(archive, archive.newest())) {
            next.accept("empty nodes are restored at level 3", claimedFor(archive.newest()));
        } else if (!archive.newestIsAtThree() && archive.runs() == archive.newest()) {
            Store claimed = archive.marker() == Marker.COPY ? archive.marked(Marker.CLAIMED) : archive;
            next.accept(
                    "empty nodes are restored below level 3",
                    new BindingModel(flaw, archive.newest(), false, false, false, claimed, backups));
        }
    }

    private void rise(BiConsumer<String, BindingModel> next) {
        if (isAtThree) {
            return;
        }
        if (archive.marker() != Marker.COPY) {
            next.accept(
                    "the leader writes the marker",
                    new BindingModel(flaw, own, false, true, false, archive.marked(Marker.CLAIMED), backups));
        }
        next.accept("the leader dies", new BindingModel(flaw, own, false, false, wasReplaced, archive, backups));
        if (isBinding || flaw == Flaw.LEVEL_BEFORE_MARKER) {
            Store recorded = isBelieved() ? archive.withRecordOf(own, true) : archive;
            next.accept("level 3 commits", new BindingModel(flaw, own, true, false, wasReplaced, recorded, backups));
        }
    }

    /** A renewal keeps the runs whose names the copy has already. */
    private void backUp(int place, BiConsumer<String, BindingModel> next) {
        boolean isAtLevel = archive.newestIsAtThree();
        boolean isMixed = archive.records().size() > 1;
        boolean isRefused = isAtLevel && !mayJoin(archive, archive.newest()) && flaw != Flaw.SOURCE_IS_UNCHECKED;
        if (isRefused || (isMixed && !isAtLevel)) {
            return;
        }
        Marker marker = !isAtLevel ? Marker.UNBOUND : flaw == Flaw.COPY_IS_NOT_MARKED ? Marker.CLAIMED : Marker.COPY;
        Set<History> record = Set.of(archive.newest());
        next.accept(
                "a new backup is made as " + place,
                withBackup(place, new Store(marker, archive.runs(), record, archive.newest(), isAtLevel)));
        Store earlier = backups.get(place);
        if (isAtLevel && (mayJoin(earlier, archive.newest()) || flaw == Flaw.RENEWAL_IS_UNCHECKED)) {
            next.accept(
                    "backup " + place + " is renewed",
                    withBackup(place, new Store(marker, earlier.runs(), record, archive.newest(), true)));
        }
    }

    private boolean mayJoin(Store store, History history) {
        return switch (flaw) {
            case CLAIM_IS_UNCHECKED -> true;
            case ONE_RECORD_SUFFICES -> store.records().contains(history);
            default -> store.marker() == Marker.CLAIMED || store.records().equals(Set.of(history));
        };
    }

    private boolean isBelieved() {
        return archive.marker() == Marker.CLAIMED
                || (archive.marker() == Marker.UNBOUND && flaw == Flaw.UNBOUND_IS_BELIEVED);
    }

    private BindingModel claimedFor(History history) {
        Store claimed = archive.marked(Marker.CLAIMED).withRecordOf(history, true);
        return new BindingModel(flaw, history, true, false, false, claimed, backups);
    }

    private BindingModel replacedBy(Store store) {
        return new BindingModel(flaw, own, isAtThree, isBinding, true, store, backups);
    }

    private BindingModel withBackup(int place, Store backup) {
        List<Store> all = new ArrayList<>(backups);
        all.set(place, backup);
        return new BindingModel(flaw, own, isAtThree, isBinding, wasReplaced, archive, List.copyOf(all));
    }

    @Override
    public Optional<String> violation() {
        if (!isAtThree) {
            return Optional.empty();
        } else if (isBelieved() && archive.runs() != own) {
            return Optional.of("the fleet reads the other history's runs");
        } else if (isBelieved() && wasReplaced) {
            return Optional.of("the fleet uses a backup that no restore has claimed");
        }
        return isBelieved() || wasReplaced ? Optional.empty() : Optional.of("the fleet's own archive counts as away");
    }

    @Override
    public long fingerprint() {
        return StateExplorer.mix(
                own.ordinal(),
                isAtThree ? 1 : 0,
                isBinding ? 1 : 0,
                wasReplaced ? 1 : 0,
                archive.bits(),
                StateExplorer.mix(backups.stream().mapToLong(Store::bits).toArray()));
    }
}
