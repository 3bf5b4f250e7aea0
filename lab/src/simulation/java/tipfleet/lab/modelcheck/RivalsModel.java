package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The two faults that {@link RecoveryModel} assumes away: a founding that does not stop the last generation, since replaced
 * hosts have returned, and a restore that takes the archive's claims back.
 *
 * <p>Each generation is one actor here, which goes on for as long as it likes and meets the others only in the archive. That
 * covers any number of twins. A founder may hear any generation's log, or none. No tip that has been served since the last
 * restore may be missing from the seed of any later founding. A generation that starts no tip looks at the archive now and
 * then, and must end at its first look after a later one has recorded and served a tip.
 */
@SuppressWarnings("EnumOrdinal") // Fingerprints live only as long as one search.
final class RivalsModel implements StateExplorer.State<RivalsModel>, Cloneable {
    enum Faults {
        /** Foundings stop nobody, and take any numbers. Each tip is recorded. */
        ANY_TWINS,
        /** Each founding has one sound node of every other generation. Tips may start without their records. */
        FEW_TWINS,
        /** As with any twins, and tips may start without their records. Those are owed by each founding of their own nodes. */
        MOST_TWINS,
        /** As with any twins, and once the archive goes back to a copy and every process ends. Their disks may return. */
        RESTORE
    }

    enum Flaw {
        NONE,
        /** A leader never lists the claims. */
        NO_FENCE,
        FENCE_BEFORE_RECORD,
        /** A leader looks for a later generation's record, and not for its claim. */
        FENCE_BY_RECORDS,
        LIST_BEFORE_CLAIM,
        /** An idle leader goes on beside a later generation's record. */
        IDLE_LEADER_GOES_ON,
        UNRECORDED_ON_A_MAJORITY,
        /** The newest state is the seed, though it lacks a served tip that most logs have. */
        SERVED_TIP_OUTRANKED,
        /** Those logs are the seed, though the newest state has a tip of its own. */
        MOST_LOGS_ALWAYS_WIN,
        /** A number is just above the claims that the founder can see, and not drawn from the date. */
        NUMBER_FROM_CLAIMS
    }

    private enum Phase {
        CLAIMING,
        LISTING,
        RECORDING,
        FENCING,
        STARTING,
        SERVING,
        ENDED
    }

    /** A tip is the set of blocks in its history. */
    private record Log(int generation, int index, int tip) {
        static final Log EMPTY = new Log(0, 0, 0);

        Log newer(Log offered) {
            return offered.bits() >> 8 > bits() >> 8 ? offered : this;
        }

        int bits() {
            return generation << 12 | index << 8 | tip;
        }
    }

    /**
     * @param log its last choice, or while it is being founded the newest state that it has heard
     * @param everywhere the last choice that all of its nodes have synced
     * @param whole none of its nodes has stopped for another founder
     * @param served with most twins, the last tip that its nodes have served
     */
    private record Generation(int number, Phase phase, Log log, Log everywhere, boolean whole, int served) {
        Generation having(int tip) {
            return new Generation(number, phase, log, everywhere, whole, tip);
        }

        Generation in(Phase next, Log now) {
            return new Generation(number, next, now, everywhere, whole, served);
        }
    }

    /** @param claims a bit for each generation, by its place in the list */
    private record Archive(int claims, Log record) {}

    private static final int BLOCKS = 3;
    private static final Log FIRST = new Log(1, 0, 1);

    private final Faults faults;
    private final Flaw flaw;
    private final int foundings;
    private List<Generation> generations = List.of(new Generation(1, Phase.SERVING, FIRST, FIRST, true, 0));
    private Archive archive = new Archive(1, FIRST);
    private Archive backup = archive;
    private boolean restored;
    private int blocks;
    private int owed = 1;
    private boolean staleAfterALook;

    RivalsModel(Faults faults, Flaw flaw, int foundings) {
        this.faults = faults;
        this.flaw = flaw;
        this.foundings = foundings;
    }

    @Override
    public void steps(BiConsumer<String, RivalsModel> next) {
        // A restore takes a founding of its own.
        if (generations.size() <= foundings + (restored ? 1 : 0)) {
            claim(next);
        }
        for (int g = 0; g < generations.size(); g++) {
            advance(g, next);
        }
        if (faults == Faults.RESTORE && !restored) {
            RivalsModel copied = copy();
            copied.backup = archive;
            next.accept("the archive is copied", copied);
            RivalsModel s = copy();
            s.archive = backup;
            s.restored = true;
            s.owed = 1;
            s.generations = generations.stream()
                    .map(lost -> lost.in(Phase.ENDED, lost.log()))
                    .toList();
            next.accept("every process ends, and the archive goes back to its copy", s);
        }
    }

    private void claim(BiConsumer<String, RivalsModel> next) {
        boolean dated = faults == Faults.RESTORE && flaw != Flaw.NUMBER_FROM_CLAIMS;
        int date = generations.size() + 1;
        // A sound node stores each claim that it answers, and answers no lower one.
        int lowest = faults == Faults.FEW_TWINS ? generations.getLast().number() + 1 : 2;
        for (int number = dated ? date : lowest; number <= (dated ? date : foundings + 2); number++) {
            for (Log heard : hearings()) {
                RivalsModel s = copy();
                List<Generation> all = new ArrayList<>();
                generations.forEach(other -> all.add(new Generation(
                        other.number(), other.phase(), other.log(), other.everywhere(), false, other.served())));
                Log own = flaw == Flaw.LIST_BEFORE_CLAIM ? heard.newer(archive.record()) : heard;
                all.add(new Generation(
                        number, Phase.CLAIMING, own, Log.EMPTY, faults == Faults.FEW_TWINS, servedWith(heard)));
                s.generations = List.copyOf(all);
                next.accept("a founder claims " + number + ", and hears a log with " + tip(heard.tip()), s);
            }
        }
    }

    private int servedWith(Log log) {
        return generations.stream()
                .filter(g -> g.log().equals(log))
                .mapToInt(Generation::served)
                .max()
                .orElse(0);
    }

    /** Empty if the founder must stop. */
    private Optional<Log> seed(Log ofMost, int served, Log... others) {
        Predicate<Log> keeps = log -> (served & ~log.tip()) == 0 || flaw == Flaw.SERVED_TIP_OUTRANKED;
        Predicate<Log> hasOwnTip = log -> (log.tip() & ~ofMost.tip()) != 0 && flaw != Flaw.MOST_LOGS_ALWAYS_WIN;
        return Optional.of(Stream.of(others).filter(keeps.or(hasOwnTip)).reduce(ofMost, Log::newer))
                .filter(keeps);
    }

    /** What the newest log among a founder's answers may be. */
    private List<Log> hearings() {
        Log least = Log.EMPTY;
        for (Generation other : generations) {
            least = faults == Faults.FEW_TWINS ? least.newer(other.everywhere()) : least;
        }
        List<Log> logs = new ArrayList<>(List.of(least));
        for (Generation other : generations) {
            logs.add(least.newer(other.log()));
        }
        return logs;
    }

    private void advance(int g, BiConsumer<String, RivalsModel> next) {
        Generation own = generations.get(g);
        Log log = own.log();
        String name = "generation " + own.number();
        boolean fenceFirst = flaw == Flaw.FENCE_BEFORE_RECORD;
        Phase afterChoice = fenceFirst ? Phase.FENCING : Phase.RECORDING;
        switch (own.phase()) {
            case CLAIMING -> {
                RivalsModel s = with(g, own.in(Phase.LISTING, log));
                s.archive = new Archive(archive.claims() | 1 << g, archive.record());
                next.accept(name + "'s claim lands", s);
            }
            case LISTING -> {
                Log newest = flaw == Flaw.LIST_BEFORE_CLAIM ? log : log.newer(archive.record());
                if (Math.max(highestRival(g), newest.generation()) < own.number()) {
                    seed(log, own.served(), newest)
                            .ifPresent(seed -> next.accept(
                                    name + " is founded on " + tip(seed.tip()),
                                    with(g, own.in(afterChoice, new Log(own.number(), 0, seed.tip())))));
                }
            }
            case RECORDING -> {
                RivalsModel s = with(g, own.in(fenceFirst ? Phase.STARTING : Phase.FENCING, log));
                s.archive = new Archive(archive.claims(), archive.record().newer(log));
                next.accept(name + " records " + tip(log.tip()), s);
            }
            case FENCING -> {
                int rival = flaw == Flaw.FENCE_BY_RECORDS ? archive.record().generation() : highestRival(g);
                boolean clear = rival <= own.number() || flaw == Flaw.NO_FENCE;
                Phase then = !clear ? Phase.ENDED : fenceFirst ? Phase.RECORDING : Phase.STARTING;
                next.accept(
                        name + (clear ? " finds no rival" : " finds a rival, and stops"), with(g, own.in(then, log)));
            }
            case STARTING -> next.accept(name + " serves " + tip(log.tip()), serve(g, own));
            case SERVING -> {
                boolean ends = archive.record().generation() > own.number() && flaw != Flaw.IDLE_LEADER_GOES_ON;
                RivalsModel looked = with(g, own.in(ends ? Phase.ENDED : Phase.SERVING, log));
                looked.staleAfterALook = !ends && (owed & archive.record().tip() & ~log.tip()) != 0;
                next.accept(name + " looks at the archive, and " + (ends ? "stops" : "goes on"), looked);
                if (blocks < BLOCKS) {
                    RivalsModel s = with(
                            g, own.in(afterChoice, new Log(own.number(), log.index() + 1, log.tip() | 2 << blocks)));
                    next.accept(name + " chooses T" + ++s.blocks, s);
                }
            }
            case ENDED -> {}
        }
        boolean waiting = own.phase() == Phase.RECORDING || own.phase() == Phase.FENCING;
        if (waiting && faults == Faults.MOST_TWINS) {
            next.accept(
                    name + " serves " + tip(log.tip()) + " without the archive",
                    with(g, own.in(Phase.SERVING, log).having(log.tip())));
        } else if (waiting && faults == Faults.FEW_TWINS && (own.whole() || flaw == Flaw.UNRECORDED_ON_A_MAJORITY)) {
            Generation synced = new Generation(
                    own.number(), own.phase(), log, own.whole() ? log : own.everywhere(), own.whole(), 0);
            next.accept(name + " serves " + tip(log.tip()) + " without the archive", serve(g, synced));
        }
    }

    private RivalsModel serve(int g, Generation own) {
        RivalsModel s = with(
                g,
                own.in(Phase.SERVING, own.log())
                        .having(faults == Faults.MOST_TWINS ? own.log().tip() : 0));
        s.owed |= own.log().tip();
        return s;
    }

    private int highestRival(int own) {
        int highest = 0;
        for (int g = 0; g < generations.size(); g++) {
            if (g != own && (archive.claims() >> g & 1) != 0) {
                highest = Math.max(highest, generations.get(g).number());
            }
        }
        return highest;
    }

    @Override
    public Optional<String> violation() {
        if (staleAfterALook) {
            return Optional.of("it still names an older tip");
        }
        for (Generation own : generations) {
            int due = owed | own.served();
            for (Log heard : hearings()) {
                if (own.served() != 0
                        && seed(own.log(), own.served(), heard, archive.record())
                                .filter(seed -> (due & ~seed.tip()) != 0)
                                .isPresent()) {
                    return Optional.of("a founding by the nodes of generation " + own.number() + " would lose a tip");
                }
            }
        }
        return hearings().stream()
                .map(archive.record()::newer)
                .filter(seed -> (seed.tip() & owed) != owed)
                .findFirst()
                .map(seed ->
                        "a founding on generation " + seed.generation() + " would lose " + tip(owed & ~seed.tip()));
    }

    @Override
    public long fingerprint() {
        long hash = StateExplorer.mix(
                archive.claims(),
                archive.record().bits(),
                backup.claims(),
                backup.record().bits(),
                restored ? 1 : 0,
                staleAfterALook ? 1 : 0,
                blocks,
                owed);
        for (Generation g : generations) {
            hash = StateExplorer.mix(
                    hash,
                    g.number(),
                    g.phase().ordinal(),
                    g.log().bits(),
                    g.everywhere().bits(),
                    g.served(),
                    g.whole() ? 1 : 0);
        }
        return hash;
    }

    private RivalsModel with(int g, Generation changed) {
        RivalsModel s = copy();
        Generation[] all = generations.toArray(Generation[]::new);
        all[g] = changed;
        s.generations = List.of(all);
        return s;
    }

    private RivalsModel copy() {
        try {
            return (RivalsModel) clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    private static String tip(int history) {
        return history == 0 ? "nothing" : "T" + (31 - Integer.numberOfLeadingZeros(history));
    }
}
