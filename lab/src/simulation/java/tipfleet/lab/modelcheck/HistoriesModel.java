package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Which state a founder takes once the archive has gone back, so that a fleet can have two histories. Three disks and the archive go
 * back to copies, old hosts return, and release 0.5.0 drops what it does not know. Founders take any unused number above the
 * archive's claims, so the date is trusted only by one that cannot read those.
 *
 * <p>A founding is one step, since {@link RecoveryModel} and {@link RestoresModel} cover its races, and a generation has at most one
 * tip. Unless an operator restores, no seed may lack the last tip that was served, if the record or most logs have it, and always did.
 */
final class HistoriesModel implements StateExplorer.State<HistoriesModel>, Cloneable {
    enum Faults {
        /** One disk goes back or is wiped, again and again. No founder may stop. */
        ONE_DISK,
        /** The archive and any disks go back, to the first copy or a later one, which may be of a history that is lost. */
        ROLLBACKS,
        /** The fleet is restored on new hosts. The old ones, of either release, found through the archive, which may go back. */
        OLD_HOSTS,
        /** The fleet is restored in the middle of an upgrade, so logs of a recorded generation lose the id. The archive answers. No founder may stop. */
        UPGRADE
    }

    enum Flaw {
        NONE,
        /** A seed may lack the restore of a log that counts. */
        RESTORES_NOT_COMPARED,
        /** A seed may have passed over the generation of most logs. */
        LOGS_NOT_COMPARED,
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
        ID_NOT_GIVEN_BACK
    }

    /**
     * Each set has a bit for each generation.
     *
     * @param ancestors the truth, which no founder can see
     * @param lineage as much of it as the state remembers
     */
    private record Log(int generation, int ancestors, int lineage, int restores) {
        static final Log BLANK = new Log(0, 0, 0, 0);

        Log newer(Log offered) {
            return offered.generation > generation ? offered : this;
        }

        Log in(int number) {
            return new Log(number, ancestors | 1 << number, lineage | 1 << number, restores);
        }

        Log withRestores(int more) {
            return new Log(generation, ancestors, lineage, restores | more);
        }

        Log throughOldRelease() {
            return new Log(generation, ancestors, 1 << generation, 0);
        }

        boolean lacksLastOf(int others) {
            return (Integer.highestOneBit(others) & ~restores) != 0;
        }

        /** The bit of the generation with which it passed over the other's, or 0. */
        int passedOver(Log other) {
            int bit = 1 << other.generation;
            return (lineage & bit) == 0 && (lineage & bit - 1) != 0 ? Integer.lowestOneBit(lineage & -bit) : 0;
        }

        long bits() {
            return (long) generation << 24 | ancestors << 16 | lineage << 8 | restores;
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
    private record Heard(List<Log> logs, Archive archive, Flaw flaw) {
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
            return logs.stream()
                    .filter(log -> !log.lacksLastOf(fleetsRestores())
                            || (log.generation() == record().generation() && flaw != Flaw.OWN_GENERATION_LEFT))
                    .toList();
        }

        Log newest(boolean undisputed) {
            Log seed = counted().stream()
                    .filter(log -> !undisputed || !isDisputed(log))
                    .reduce(Log.BLANK, Log::newer)
                    .newer(record());
            return seed.withRestores(flaw == Flaw.ID_NOT_GIVEN_BACK ? 0 : Integer.highestOneBit(record().restores()));
        }

        boolean isDisputed(Log seed) {
            boolean lacksRestore = counted().stream()
                    .anyMatch(log -> seed.lacksLastOf(log.restores()) && (seed.lineage() >> log.generation() & 1) == 0);
            List<Log> passed =
                    counted().stream().filter(log -> seed.passedOver(log) != 0).toList();
            return (lacksRestore && flaw != Flaw.RESTORES_NOT_COMPARED)
                    || (passed.size() >= MAJORITY
                            && passed.stream().anyMatch(log -> !isRanked(seed, log))
                            && flaw != Flaw.LOGS_NOT_COMPARED)
                    || (seed.passedOver(record()) != 0
                            && !isRanked(seed, record())
                            && flaw != Flaw.RECORD_NOT_COMPARED);
        }

        boolean isRanked(Log seed, Log passed) {
            int needed = (flaw == Flaw.HIGHER_CLAIM_NOT_NEEDED ? 0 : seed.passedOver(passed))
                    | (flaw == Flaw.LOWER_CLAIM_NOT_NEEDED ? 0 : 1 << passed.generation());
            return (needed & ~archive.claims()) == 0 && flaw != Flaw.CLAIMS_NOT_ASKED;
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
    private static final List<Integer> ALL = List.of(0, 1, 2);
    private static final List<List<Integer>> QUORUMS = List.of(List.of(0, 1), List.of(0, 2), List.of(1, 2), ALL);
    private static final Log FIRST = Log.BLANK.in(1);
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
    private Optional<String> broken = Optional.empty();

    HistoriesModel(Faults faults, Flaw flaw, int highestNumber) {
        this.faults = faults;
        this.flaw = flaw;
        this.highestNumber = highestNumber;
        if (faults == Faults.OLD_HOSTS || faults == Faults.UPGRADE) {
            oldHosts = faults == Faults.OLD_HOSTS ? FIRST : Log.BLANK;
            disks = Collections.nCopies(3, Log.BLANK);
        }
    }

    @Override
    public void steps(BiConsumer<String, HistoriesModel> next) {
        for (List<Integer> quorum : QUORUMS) {
            found(quorum, archive, next);
        }
        if (faults != Faults.UPGRADE) {
            found(ALL, Archive.AWAY, next);
        }
        switch (faults) {
            case ONE_DISK -> {
                backUp(next);
                putDiskBack(0, next);
                HistoriesModel s = copy();
                s.archive = new Archive(archive.claims(), archive.record().newer(lateRecord));
                next.accept("a late record lands", s);
            }
            case ROLLBACKS -> {
                backUp(next);
                ALL.forEach(seat -> putDiskBack(seat, next));
                putArchiveBack(next);
            }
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
                .toList();
        Heard heard = new Heard(logs, seen, flaw);
        boolean away = seen.equals(Archive.AWAY);
        if (away && heard.agreeing(heard.fleetsRestores()) < MAJORITY) {
            return;
        }
        Log seed = heard.newest(flaw == Flaw.DISPUTED_LOGS_IGNORED);
        boolean stops = heard.counted().isEmpty() || heard.isDisputed(seed);
        if (!away && !logs.isEmpty() && (faults == Faults.ONE_DISK || faults == Faults.UPGRADE)) {
            if (stops || seed.lacksLastOf(archive.record().restores())) {
                next.accept(quorum + " try to found", breaking("they need an operator, though most disks are good"));
            }
        }
        if (!stops && heard.knowsOf(lastTip) && (seed.ancestors() & lastTip) == 0) {
            next.accept(
                    quorum + " found from generation " + seed.generation() + (away ? " without the archive" : ""),
                    breaking("the seed lacks the last tip"));
        }
        for (int number : freeNumbers(heard)) {
            if (!stops) {
                run(quorum, seed.in(number), away, next);
            } else if (!away) {
                Log restored = heard.newest(true).withRestores(1 << number).in(number);
                next.accept(
                        quorum + " are restored as " + number,
                        seeded(quorum, restored).recording(restored));
            }
        }
    }

    /** A tip starts once it is recorded, or on every disk. */
    private void run(List<Integer> quorum, Log log, boolean away, BiConsumer<String, HistoriesModel> next) {
        String founded = quorum + " found " + log.generation() + (away ? " without the archive" : "");
        if (!log.lacksLastOf(archive.record().restores())) {
            next.accept(founded + ", and record a tip", seeded(quorum, log).recording(log));
        }
        HistoriesModel s = seeded(quorum, log);
        s.archive = new Archive(archive.claims() | (away ? 0 : 1 << log.generation()), archive.record());
        s.lastTip = quorum.equals(ALL) ? 1 << log.generation() : lastTip;
        s.lateRecord = faults == Faults.ONE_DISK && !away ? log : lateRecord;
        next.accept(founded + ", and record nothing", s);
    }

    private void foundOnOldHosts(BiConsumer<String, HistoriesModel> next) {
        if (usedNumbers == START.archive().claims()) {
            return;
        }
        Heard heard = new Heard(Collections.nCopies(3, oldHosts), archive, flaw);
        Log seed = oldHosts.newer(archive.record());
        for (int number : freeNumbers(heard)) {
            if (!heard.counted().isEmpty() && !heard.isDisputed(seed)) {
                next.accept("the old hosts found " + number, withOldHostsIn(seed.in(number)));
            }
            next.accept(
                    "the old hosts found " + number + " with release 0.5.0",
                    withOldHostsIn(seed.in(number).throughOldRelease()));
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
        for (Log old : List.of(Log.BLANK, FIRST, copy.disks().get(seat))) {
            HistoriesModel s = with(List.of(seat), old);
            s.lastTip = new Heard(s.disks, archive, flaw).knowsOf(lastTip) ? lastTip : 0;
            next.accept("disk " + seat + " goes back to generation " + old.generation(), s);
        }
    }

    private void putArchiveBack(BiConsumer<String, HistoriesModel> next) {
        for (Site old : List.of(START, copy)) {
            HistoriesModel s = copy();
            s.archive = old.archive();
            s.lastTip = new Heard(disks, s.archive, flaw).knowsOf(lastTip) ? lastTip : 0;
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

    private List<Integer> freeNumbers(Heard heard) {
        int logged = heard.logs().stream().reduce(Log.BLANK, Log::newer).generation();
        return IntStream.rangeClosed(logged + 1, highestNumber)
                .filter(number -> archive.claims() >> number == 0 && (usedNumbers >> number & 1) == 0)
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
                    disks.get(seat).bits(),
                    copy.disks().get(seat).bits(),
                    faults == Faults.ONE_DISK && seat == 0 ? 1 : 0);
        }
        return StateExplorer.mix(
                seats,
                archive.bits(),
                copy.archive().bits(),
                usedNumbers,
                lastTip,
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
        HistoriesModel s = seeded(List.of(), log).recording(log);
        s.oldHosts = log;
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
