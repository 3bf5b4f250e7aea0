package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Which state a founder takes once the archive has gone back, so that a fleet can have two histories. Three disks and the archive go
 * back to copies, old hosts return, and release 0.5.0 drops what it does not know. Founders take any unused number above
 * those that they hear of, so no date is trusted.
 *
 * <p>A founding is one step, since {@link RecoveryModel} and {@link RestoresModel} cover its races, and a generation has at most one
 * tip. Unless an operator restores, no seed may lack the last tip that was served, if the record or most disks have it, and always did.
 * A restore may give up such a tip of a log that answers only if the record is of another history.
 */
final class HistoriesModel implements StateExplorer.State<HistoriesModel>, Cloneable {
    enum Faults {
        /** One disk goes back or is wiped, again and again. No founder may stop. */
        ONE_DISK,
        /** The same while the archive answers, and a state remembers only two generations. */
        ONE_DISK_AND_MANY_FOUNDINGS,
        /** The archive and any disks go back, to the first copy or a later one, which may be of a history that is lost. */
        ROLLBACKS,
        /** The same, and a state remembers only two generations. */
        ROLLBACKS_AND_MANY_FOUNDINGS,
        /** As rollbacks, and a folder comes from a clone that began with the first copy. Generation 1 has served on, and 2 stands for that tip. */
        CLONES,
        /** One folder comes from such a clone, and nothing goes back. No founder may stop if every node and the archive answer. */
        ONE_STRAY,
        /** One folder comes from a clone that was made by a restore, and the fleet has served nothing since. No founder may adopt it unasked. */
        STRAY_IN_AN_IDLE_FLEET,
        /** The same while the archive answers, and the clone was made by copying every disk. */
        COPY_IN_AN_IDLE_FLEET,
        /** The same, and its restore was said to be a clone's. No founder may stop either. */
        DECLARED_CLONE,
        /** The fleet is itself such a clone. Its archive goes back to the copy that it was made from, and any disks are wiped. */
        CLONE_PUT_BACK,
        /** The fleet has moved to other addresses by its settings alone. The old hosts boot, and may store no claim. */
        SWAPPED_HOSTS,
        /** The fleet is restored on new hosts. The old ones, of either release, found through the archive, which may go back. */
        OLD_HOSTS,
        /** The fleet is restored in the middle of an upgrade, so logs of a recorded generation lose the id. The archive answers. No founder may stop. */
        UPGRADE;

        boolean isOneDisk() {
            return this == ONE_DISK || this == ONE_DISK_AND_MANY_FOUNDINGS;
        }

        boolean isIdleFleet() {
            return this == STRAY_IN_AN_IDLE_FLEET || this == COPY_IN_AN_IDLE_FLEET || this == DECLARED_CLONE;
        }

        boolean mayLackArchive() {
            return !List.of(UPGRADE, ONE_DISK_AND_MANY_FOUNDINGS, COPY_IN_AN_IDLE_FLEET, DECLARED_CLONE)
                    .contains(this);
        }

        /** Then some node of each majority remembers every founding without the archive. */
        boolean keepsMostDisks() {
            return isOneDisk() || isIdleFleet() || this == ONE_STRAY || this == UPGRADE;
        }

        boolean hasLaterTip() {
            return this == CLONES || this == ONE_STRAY || this == SWAPPED_HOSTS;
        }

        int remembered() {
            return this == ONE_DISK_AND_MANY_FOUNDINGS || this == ROLLBACKS_AND_MANY_FOUNDINGS ? 2 : Integer.SIZE;
        }
    }

    enum Flaw {
        NONE,
        /** A seed may lack the restore of a log that counts. */
        RESTORES_NOT_COMPARED,
        /** A seed may have a restore that neither the record nor most logs know. */
        UNKNOWN_RESTORE_TRUSTED,
        /** One folder's word is enough for a generation that the archive has no claim of. */
        UNCLAIMED_GENERATION_TRUSTED,
        /** No node remembers a founding without the archive. */
        UNCLAIMED_FOUNDING_FORGOTTEN,
        /** A clone's restore counts like any other. */
        CLONE_NOT_DECLARED,
        /** The record alone shows that a clone is another fleet. */
        RECORD_DISOWNS_CLONE,
        /** A seed may have passed over the generation in which any log has served. */
        LOGS_NOT_COMPARED,
        /** It may, unless most logs have served in it. */
        ONLY_MOST_LOGS_COMPARED,
        /** One log is enough to stop a founding, even if it has served nothing. */
        UNSERVED_LOG_DISPUTES,
        /** A seed that has run in a generation is taken to have all of its tips. */
        EPOCHS_NOT_COMPARED,
        /** A seed is taken to descend from any generation that is older than it remembers. */
        FORGOTTEN_IS_TRUSTED,
        /** A generation that was founded without the archive stores its claim below a higher one. */
        LATE_CLAIM_STORED,
        /** A seed may have passed over the record's generation. */
        RECORD_NOT_COMPARED,
        /** It may do neither, even if the archive has the claims of both generations. */
        CLAIMS_NOT_ASKED,
        /** The claim of the generation that was passed over is enough. */
        HIGHER_CLAIM_NOT_NEEDED,
        /** That of the generation which passed over it is. */
        LOWER_CLAIM_NOT_NEEDED,
        /** The founder does not stop, but goes on without the disputed logs. */
        DISPUTED_LOGS_IGNORED,
        /** A log of the record's own generation is left if it lacks the id. */
        OWN_GENERATION_LEFT,
        /** A seed that has lost the id does not get it back. */
        ID_NOT_GIVEN_BACK,
        /** A restore chooses between two logs, though neither the record nor most logs take a side. */
        RESTORE_GUESSES,
        /** A log counts, though the record and most logs have parted from it. */
        OUTVOTED_LOG_COUNTS,
        /** The record alone outvotes a log. */
        RECORD_OUTVOTES,
        /** A founder does not compare its addresses with the record's. */
        FOUNDER_IGNORES_ADDRESSES,
        /** Nor does the leader of a generation that was founded without the archive. */
        LEADER_IGNORES_ADDRESSES
    }

    /**
     * Each set has a bit for each generation.
     *
     * @param ancestors the truth, which no founder can see
     * @param lineage as much of it as the state remembers
     * @param served the last generation in which it has started a tip
     */
    private record Log(int generation, int ancestors, int lineage, int restores, int served) {
        static final Log BLANK = new Log(0, 0, 0, 0, 0);

        Log newer(Log offered) {
            return offered.generation > generation ? offered : this;
        }

        Log in(int number, int remembered) {
            int kept = Integer.bitCount(lineage) < remembered ? lineage : lineage & lineage - 1;
            return new Log(number, ancestors | 1 << number, kept | 1 << number, restores, served);
        }

        Log serving() {
            return new Log(generation, ancestors, lineage, restores, generation);
        }

        Log withRestores(int more) {
            return new Log(generation, ancestors, lineage, restores | more, served);
        }

        Log throughOldRelease() {
            return new Log(generation, ancestors, 1 << generation, 0, served);
        }

        boolean lacks(int number) {
            return (lineage >> number & 1) == 0 && (lineage & (1 << number) - 1) != 0;
        }

        boolean hasPartedFrom(Log other) {
            return lacks(other.served) && other.lacks(served);
        }

        boolean lacksLastOf(int others) {
            return (Integer.highestOneBit(others) & ~restores) != 0;
        }

        long bits() {
            return (long) served << 28 | generation << 24 | ancestors << 16 | lineage << 8 | restores;
        }
    }

    private record Archive(int claims, Log record) {
        static final Archive AWAY = new Archive(0, Log.BLANK);

        long bits() {
            return (long) claims << 32 | record.bits();
        }
    }

    private record Site(List<Log> disks, Archive archive) {}

    /** What one founder has heard. */
    private record Heard(List<Log> logs, Archive archive, Flaw flaw, Faults faults) {
        int fleetsRestores() {
            return logs.stream()
                    .filter(log -> agreeing(log.restores()) >= MAJORITY && !log.lacksLastOf(record().restores()))
                    .findFirst()
                    .orElse(record())
                    .restores();
        }

        long agreeing(int restores) {
            return logs.stream().filter(log -> log.restores() == restores).count();
        }

        List<Log> counted() {
            List<Log> current = logs.stream()
                    .filter(log -> !log.lacksLastOf(fleetsRestores())
                            || (log.generation() == record().generation() && flaw != Flaw.OWN_GENERATION_LEFT))
                    .toList();
            return current.stream()
                    .filter(log -> flaw == Flaw.OUTVOTED_LOG_COUNTS || !isOutvoted(log, current))
                    .toList();
        }

        boolean isOutvoted(Log log, List<Log> all) {
            Log recorded = record().serving();
            return log.hasPartedFrom(recorded)
                    && all.stream()
                                    .filter(other -> other.hasPartedFrom(log) && !other.hasPartedFrom(recorded))
                                    .count()
                            >= (flaw == Flaw.RECORD_OUTVOTES ? 0 : MAJORITY);
        }

        boolean isAGuess(Log kept) {
            long backers = counted().stream()
                    .filter(log -> !mayLack(log, kept.served()) && !mayLack(kept, log.served()))
                    .count();
            return backers < MAJORITY
                    && counted().stream()
                            .anyMatch(log -> mayLack(kept, log.served()) && !log.lacks(record().generation()));
        }

        /** The logs that can dispute what a restore keeps. */
        List<Log> rivals() {
            return counted().stream()
                    .filter(log -> log.generation() >= record().generation() || !record().lacksLastOf(log.restores()))
                    .filter(log -> !hasPassedOver(log, counted()))
                    .toList();
        }

        Log newest(boolean undisputed) {
            Log seed = counted().stream()
                    .filter(log -> !undisputed || !isDisputed(log, rivals()))
                    .reduce(Log.BLANK, Log::newer)
                    .newer(record());
            return seed.withRestores(flaw == Flaw.ID_NOT_GIVEN_BACK ? 0 : Integer.highestOneBit(record().restores()));
        }

        boolean isDisputed(Log seed) {
            return isDisputed(seed, counted());
        }

        boolean isDisputed(Log seed, List<Log> rivals) {
            boolean lacksRestore = rivals.stream()
                    .anyMatch(log -> seed.lacksLastOf(log.restores()) && (seed.lineage() >> log.generation() & 1) == 0);
            boolean hasUnknownRestore = Log.BLANK.withRestores(fleetsRestores()).lacksLastOf(seed.restores())
                    && counted().stream()
                            .anyMatch(log -> log.lacksLastOf(seed.restores()) && log.generation() != seed.generation());
            return (hasUnknownRestore && flaw != Flaw.UNKNOWN_RESTORE_TRUSTED)
                    || (lacksRestore && flaw != Flaw.RESTORES_NOT_COMPARED)
                    || hasPassedOver(seed, rivals);
        }

        boolean hasPassedOver(Log seed, List<Log> rivals) {
            return (logsDispute(seed, rivals) && flaw != Flaw.LOGS_NOT_COMPARED)
                    || (isUnranked(seed, record().generation()) && flaw != Flaw.RECORD_NOT_COMPARED);
        }

        boolean logsDispute(Log seed, List<Log> rivals) {
            long disputing = rivals.stream()
                    .map(flaw == Flaw.UNSERVED_LOG_DISPUTES ? Log::generation : Log::served)
                    .filter(number -> (isUnranked(seed, number) || lacksTipOfMost(seed, number, rivals))
                            && !mostPassedOver(number, rivals))
                    .count();
            return disputing >= (flaw == Flaw.ONLY_MOST_LOGS_COMPARED ? MAJORITY : 1);
        }

        boolean lacksTipOfMost(Log seed, int number, List<Log> rivals) {
            return seed.generation() > number
                    && seed.lacks(number)
                    && rivals.stream()
                                    .filter(log -> (log.lineage() >> number & 1) != 0)
                                    .count()
                            >= MAJORITY;
        }

        boolean isUnvouched(Log seed, int unclaimed) {
            return seed.generation() > Math.max(record().generation(), unclaimed)
                    && (archive.claims() >> seed.generation() & 1) == 0
                    && counted().stream()
                                    .filter(log -> log.generation() == seed.generation())
                                    .count()
                            < MAJORITY
                    && flaw != Flaw.UNCLAIMED_GENERATION_TRUSTED;
        }

        boolean mostPassedOver(int number, List<Log> rivals) {
            return rivals.stream().filter(log -> passedOver(log, number) != 0).count() >= MAJORITY;
        }

        boolean mayLack(Log log, int number) {
            boolean outgrown =
                    Integer.bitCount(log.lineage()) == faults.remembered() && flaw != Flaw.FORGOTTEN_IS_TRUSTED;
            return log.lacks(number) || (number > 0 && outgrown && (log.lineage() >> number & 1) == 0);
        }

        /** The bit of the first generation that the log remembers after one which it may lack, or 0. */
        int passedOver(Log log, int number) {
            return mayLack(log, number) ? Integer.lowestOneBit(log.lineage() & -(1 << number)) : 0;
        }

        boolean isUnranked(Log seed, int passed) {
            boolean isLaterTip = faults.hasLaterTip() && passed == LATER_TIP;
            int next = isLaterTip && flaw == Flaw.EPOCHS_NOT_COMPARED ? 0 : passedOver(seed, passed);
            int needed = (flaw == Flaw.HIGHER_CLAIM_NOT_NEEDED ? 0 : next)
                    | (flaw == Flaw.LOWER_CLAIM_NOT_NEEDED ? 0 : 1 << (isLaterTip ? 1 : passed));
            return next != 0 && ((needed & ~archive.claims()) != 0 || flaw == Flaw.CLAIMS_NOT_ASKED);
        }

        boolean knowsOf(int tip) {
            return (record().ancestors() & tip) != 0
                    || logs.stream()
                                    .filter(log ->
                                            (log.ancestors() & tip) != 0 && !log.lacksLastOf(record().restores()))
                                    .count()
                            >= MAJORITY;
        }

        Log record() {
            return archive.record();
        }
    }

    private static final int MAJORITY = 2;
    private static final int LATER_TIP = 2;
    private static final List<Integer> ALL = List.of(0, 1, 2);
    private static final List<List<Integer>> QUORUMS = List.of(List.of(0, 1), List.of(0, 2), List.of(1, 2), ALL);
    private static final Log FIRST = Log.BLANK.in(1, 1).serving();
    private static final Site START = new Site(List.of(FIRST, FIRST, FIRST), new Archive(1 << 1, FIRST));

    private final Faults faults;
    private final Flaw flaw;
    private final int highestNumber;
    private List<Log> disks = START.disks();
    private Archive archive = START.archive();
    private Site copy = START;
    private Log oldHosts = Log.BLANK;
    private Log lateRecord = Log.BLANK;
    private int usedNumbers = 1 << 1;
    private int lastTip = 1 << 1;
    private int strays;
    private int unclaimed;
    private Optional<String> broken = Optional.empty();

    HistoriesModel(Faults faults, Flaw flaw, int highestNumber) {
        this.faults = faults;
        this.flaw = flaw;
        this.highestNumber = highestNumber;
        if (faults == Faults.OLD_HOSTS || faults == Faults.UPGRADE || faults == Faults.CLONE_PUT_BACK) {
            oldHosts = faults == Faults.OLD_HOSTS ? FIRST : Log.BLANK;
            disks = Collections.nCopies(3, Log.BLANK);
        } else if (faults.hasLaterTip()) {
            oldHosts = faults == Faults.SWAPPED_HOSTS ? FIRST : Log.BLANK;
            Log later = FIRST.in(LATER_TIP, faults.remembered()).serving();
            disks = Collections.nCopies(3, later);
            archive = new Archive(archive.claims(), later);
            copy = new Site(disks, archive);
            lastTip = 1 << LATER_TIP;
            usedNumbers |= lastTip;
        }
    }

    @Override
    public void steps(BiConsumer<String, HistoriesModel> next) {
        for (List<Integer> quorum : QUORUMS) {
            found(quorum, archive, next);
        }
        if (faults.mayLackArchive()) {
            found(ALL, Archive.AWAY, next);
        }
        switch (faults) {
            case ONE_DISK, ONE_DISK_AND_MANY_FOUNDINGS -> {
                backUp(next);
                putDiskBack(0, next);
                HistoriesModel s = copy();
                s.archive = new Archive(archive.claims(), archive.record().newer(lateRecord));
                next.accept("a late record lands", s);
            }
            case ROLLBACKS, ROLLBACKS_AND_MANY_FOUNDINGS -> {
                backUp(next);
                ALL.forEach(seat -> putDiskBack(seat, next));
                putArchiveBack(next);
            }
            case CLONES -> {
                ALL.forEach(seat -> putDiskBack(seat, next));
                ALL.forEach(seat -> takeFromClone(seat, next));
                putArchiveBack(next);
                HistoriesModel s = copy();
                s.archive = new Archive(archive.claims(), Log.BLANK);
                s.lastTip = heard(disks, s.archive).knowsOf(lastTip) ? lastTip : 0;
                next.accept("the records are deleted", s);
            }
            case ONE_STRAY, STRAY_IN_AN_IDLE_FLEET, COPY_IN_AN_IDLE_FLEET, DECLARED_CLONE -> takeFromClone(0, next);
            case CLONE_PUT_BACK -> {
                putArchiveBack(next);
                ALL.forEach(seat -> putDiskBack(seat, next));
            }
            case SWAPPED_HOSTS -> bootSwappedHosts(next);
            case OLD_HOSTS -> {
                putArchiveBack(next);
                foundOnOldHosts(next);
            }
            case UPGRADE -> ALL.forEach(seat -> dropId(seat, next));
        }
    }

    private void found(List<Integer> quorum, Archive seen, BiConsumer<String, HistoriesModel> next) {
        List<Log> logs = quorum.stream()
                .map(disks::get)
                .filter(log -> !log.equals(Log.BLANK))
                .filter(log -> !isOfAClone(log, quorum, seen.record()))
                .toList();
        Heard heard = heard(logs, seen);
        boolean away = seen.equals(Archive.AWAY);
        if (away && heard.agreeing(heard.fleetsRestores()) < MAJORITY) {
            return;
        }
        Log seed = heard.newest(flaw == Flaw.DISPUTED_LOGS_IGNORED);
        boolean stops = heard.counted().isEmpty() || heard.isDisputed(seed);
        // The operator's word ends this wait with the same seed, so where disks may have forgotten, it is left out.
        boolean waits = !stops && !away && faults.keepsMostDisks() && heard.isUnvouched(seed, unclaimed);
        if (!away
                && !logs.isEmpty()
                && (faults.isOneDisk()
                        || faults == Faults.UPGRADE
                        || faults == Faults.DECLARED_CLONE
                        || (faults == Faults.ONE_STRAY && quorum.equals(ALL)))) {
            if (stops || waits || seed.lacksLastOf(archive.record().restores())) {
                next.accept(quorum + " try to found", breaking("they need an operator, though most disks are good"));
            }
        }
        if (waits) {
            return;
        }
        if (!stops && heard(disks, seen).knowsOf(lastTip) && (seed.ancestors() & lastTip) == 0) {
            next.accept(
                    quorum + " found from generation " + seed.generation() + (away ? " without the archive" : ""),
                    breaking("the seed lacks the last tip"));
        }
        if (!stops && (seed.ancestors() & strays) != 0) {
            next.accept(quorum + " found from generation " + seed.generation(), breaking("the seed is a clone's"));
        }
        Log kept = stops ? heard.newest(true) : seed;
        boolean restores =
                stops && !away && !kept.equals(Log.BLANK) && (flaw == Flaw.RESTORE_GUESSES || !heard.isAGuess(kept));
        boolean isOwed = heard(disks, seen).knowsOf(lastTip)
                && quorum.stream()
                        .map(disks::get)
                        .anyMatch(log -> ((lastTip | seen.record().ancestors()) & ~log.ancestors()) == 0);
        if (restores && isOwed && (kept.ancestors() & lastTip) == 0) {
            next.accept(
                    quorum + " are restored from generation " + kept.generation(),
                    breaking("the restore gives up the last tip"));
        }
        for (int number : freeNumbers(heard)) {
            if (!stops) {
                HistoriesModel s = copy();
                boolean noted = away && faults.keepsMostDisks() && flaw != Flaw.UNCLAIMED_FOUNDING_FORGOTTEN;
                s.unclaimed = noted ? number : unclaimed;
                s.run(quorum, seed.in(number, faults.remembered()), away, next);
            } else if (restores) {
                Log restored = kept.withRestores(1 << number).in(number, faults.remembered());
                HistoriesModel s = seeded(quorum, restored.serving()).recording(restored);
                // The alarm has told the operator which history this keeps.
                s.strays &= faults == Faults.COPY_IN_AN_IDLE_FLEET ? ~kept.ancestors() : strays;
                next.accept(quorum + " are restored as " + number, s);
            }
        }
    }

    private boolean isOfAClone(Log log, List<Integer> quorum, Log record) {
        int declared = faults == Faults.CLONE_PUT_BACK
                ? -1
                : faults == Faults.DECLARED_CLONE && flaw != Flaw.CLONE_NOT_DECLARED ? strays : 0;
        int ids = Integer.lowestOneBit(log.restores() & declared) & ~record.restores();
        List<Log> logs = quorum.stream().map(disks::get).toList();
        boolean hasOriginal =
                logs.stream().anyMatch(other -> !other.equals(Log.BLANK) && other.restores() == record.restores());
        return ids != 0
                && (flaw == Flaw.RECORD_DISOWNS_CLONE
                        || (hasOriginal
                                && logs.stream()
                                                .filter(other -> (other.restores() & ids) != 0)
                                                .count()
                                        < MAJORITY));
    }

    /** A tip starts once it is recorded, or on every disk. */
    private void run(List<Integer> quorum, Log log, boolean away, BiConsumer<String, HistoriesModel> next) {
        String founded = quorum + " found " + log.generation() + (away ? " without the archive" : "");
        boolean outbid = archive.claims() >> log.generation() != 0;
        if (!outbid && !log.lacksLastOf(archive.record().restores())) {
            next.accept(
                    founded + ", and record a tip",
                    seeded(quorum, log.serving()).recording(log.serving()));
        }
        HistoriesModel s = seeded(quorum, quorum.equals(ALL) ? log.serving() : log);
        s.lastTip = quorum.equals(ALL) ? 1 << log.generation() : lastTip;
        s.lateRecord = faults.isOneDisk() && !away ? log : lateRecord;
        if (away) {
            next.accept(founded + ", and store nothing", s);
        }
        if (away && faults.isOneDisk()) {
            next.accept(founded + ", and the last misses the seed", seeded(QUORUMS.getFirst(), log));
        }
        if (!outbid || flaw == Flaw.LATE_CLAIM_STORED) {
            HistoriesModel claimed = s.copy();
            claimed.archive = new Archive(archive.claims() | 1 << log.generation(), archive.record());
            next.accept(founded + ", and store only the claim", claimed);
        }
    }

    private void foundOnOldHosts(BiConsumer<String, HistoriesModel> next) {
        if (usedNumbers == START.archive().claims()) {
            return;
        }
        Heard heard = heard(Collections.nCopies(3, oldHosts), archive);
        Log seed = oldHosts.newer(archive.record());
        for (int number : freeNumbers(heard)) {
            if (!heard.counted().isEmpty() && !heard.isDisputed(seed)) {
                next.accept("the old hosts found " + number, withOldHostsIn(seed.in(number, faults.remembered())));
            }
            next.accept(
                    "the old hosts found " + number + " with release 0.5.0",
                    withOldHostsIn(seed.in(number, faults.remembered()).throughOldRelease()));
        }
    }

    /** Every record names other addresses than theirs. */
    private void bootSwappedHosts(BiConsumer<String, HistoriesModel> next) {
        Heard heard = heard(Collections.nCopies(3, oldHosts), archive);
        boolean superseded = oldHosts.lacks(archive.record().generation());
        if ((!superseded || flaw == Flaw.FOUNDER_IGNORES_ADDRESSES) && !heard.isDisputed(heard.newest(false))) {
            next.accept("the old hosts found", breaking("their claim ends the live generation"));
        }
        if ((!superseded || flaw == Flaw.LEADER_IGNORES_ADDRESSES) && !oldHosts.equals(FIRST)) {
            next.accept("the old hosts' leader reaches the archive", breaking("its claim ends the live generation"));
        }
        for (int number : freeNumbers(heard(heard.logs(), Archive.AWAY))) {
            Log log = oldHosts.in(number, faults.remembered()).serving();
            HistoriesModel s = seeded(List.of(), log);
            s.oldHosts = log;
            next.accept("the old hosts found " + number + " without the archive", s);
        }
    }

    private void backUp(BiConsumer<String, HistoriesModel> next) {
        if (copy.equals(START)) {
            HistoriesModel s = copy();
            s.copy = new Site(disks, archive);
            next.accept("the disks and the archive are copied", s);
        }
    }

    private void putDiskBack(int seat, BiConsumer<String, HistoriesModel> next) {
        for (Log old : faults == Faults.CLONE_PUT_BACK
                ? List.of(Log.BLANK)
                : List.of(Log.BLANK, FIRST, copy.disks().get(seat))) {
            HistoriesModel s = with(List.of(seat), old);
            s.lastTip = heard(s.disks, archive).knowsOf(lastTip) ? lastTip : 0;
            next.accept("disk " + seat + " goes back to generation " + old.generation(), s);
        }
    }

    private void takeFromClone(int seat, BiConsumer<String, HistoriesModel> next) {
        for (int number : freeNumbers(heard(List.of(), Archive.AWAY))) {
            List<Integer> kinds = switch (faults) {
                case STRAY_IN_AN_IDLE_FLEET, DECLARED_CLONE -> List.of(1 << number);
                case COPY_IN_AN_IDLE_FLEET -> List.of(0);
                default -> List.of(0, 1 << number);
            };
            for (int restores : kinds) {
                HistoriesModel s = seeded(
                        List.of(seat),
                        FIRST.withRestores(restores)
                                .in(number, faults.remembered())
                                .serving());
                s.lastTip = heard(s.disks, archive).knowsOf(lastTip) ? lastTip : 0;
                s.strays |= faults.isIdleFleet() ? 1 << number : 0;
                next.accept("disk " + seat + " comes from a clone in generation " + number, s);
            }
        }
    }

    private void putArchiveBack(BiConsumer<String, HistoriesModel> next) {
        for (Site old : List.of(START, copy)) {
            HistoriesModel s = copy();
            s.archive = old.archive();
            s.lastTip = heard(disks, s.archive).knowsOf(lastTip) ? lastTip : 0;
            next.accept(
                    "the archive goes back to generation " + s.archive.record().generation(), s);
        }
    }

    private void dropId(int seat, BiConsumer<String, HistoriesModel> next) {
        Log log = disks.get(seat);
        if (log.generation() == archive.record().generation()
                && disks.stream().allMatch(other -> other.generation() == log.generation())) {
            next.accept("disk " + seat + " passes through release 0.5.0", with(List.of(seat), log.throughOldRelease()));
        }
    }

    private Heard heard(List<Log> logs, Archive seen) {
        return new Heard(logs, seen, flaw, faults);
    }

    private List<Integer> freeNumbers(Heard heard) {
        int logged = heard.logs().stream().reduce(Log.BLANK, Log::newer).generation();
        // With one bad disk, another or the archive has each claim.
        int claimed = faults.isOneDisk() ? Integer.numberOfTrailingZeros(Integer.highestOneBit(usedNumbers)) : 0;
        return IntStream.rangeClosed(Math.max(Math.max(logged, claimed), 1) + 1, highestNumber)
                .filter(number -> heard.archive().claims() >> number == 0 && (usedNumbers >> number & 1) == 0)
                .boxed()
                .toList();
    }

    @Override
    public Optional<String> violation() {
        return broken;
    }

    @Override
    public long fingerprint() {
        long seats = 0;
        for (int seat : ALL) {
            // Seats are alike, but for the one whose disk alone goes back.
            seats += StateExplorer.mix(
                    disks.get(seat).bits(), copy.disks().get(seat).bits(), faults.isOneDisk() && seat == 0 ? 1 : 0);
        }
        return StateExplorer.mix(
                seats,
                archive.bits(),
                copy.archive().bits(),
                usedNumbers,
                lastTip,
                strays,
                unclaimed,
                oldHosts.bits(),
                lateRecord.bits(),
                broken.hashCode());
    }

    private HistoriesModel seeded(List<Integer> quorum, Log log) {
        HistoriesModel s = with(quorum, log);
        s.usedNumbers |= 1 << log.generation();
        return s;
    }

    private HistoriesModel recording(Log log) {
        HistoriesModel s = copy();
        s.archive = new Archive(
                archive.claims() | 1 << log.generation(), archive.record().newer(log));
        s.lastTip = 1 << log.generation();
        return s;
    }

    private HistoriesModel withOldHostsIn(Log log) {
        HistoriesModel s = seeded(List.of(), log).recording(log.serving());
        s.oldHosts = log.serving();
        s.lastTip = lastTip;
        return s;
    }

    private HistoriesModel breaking(String why) {
        HistoriesModel s = copy();
        s.broken = Optional.of(why);
        return s;
    }

    private HistoriesModel with(List<Integer> seats, Log log) {
        List<Log> changed = new ArrayList<>(disks);
        seats.forEach(seat -> changed.set(seat, log));
        HistoriesModel s = copy();
        s.disks = changed;
        return s;
    }

    private HistoriesModel copy() {
        try {
            return (HistoriesModel) clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }
}
