package tipfleet.lab.modelcheck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.lab.modelcheck.FoundingModel.Faults;
import tipfleet.lab.modelcheck.LeaseModel.Clock;
import tipfleet.lab.modelcheck.PolledRecoveryModel.Order;

/** Each rule holds in every state within its bounds, and fails without any one of its parts. It prints how it fails. */
@Tag("long")
class ModelCheckTest {
    private static final boolean FULL = Boolean.getBoolean("models.full");

    @ParameterizedTest
    @EnumSource
    void copiesOfChosenBlocks(CopiesModel.Flaw flaw) {
        check("copies, " + flaw, flaw == CopiesModel.Flaw.NONE, new CopiesModel(flaw));
    }

    @ParameterizedTest
    @EnumSource
    void postsFromSeveralPublishers(PublishingModel.Flaw flaw) {
        check("publishing, " + flaw, flaw == PublishingModel.Flaw.NONE, new PublishingModel(flaw));
    }

    @ParameterizedTest
    @EnumSource
    void polls(PollModel.Flaw flaw) {
        for (int nodes : List.of(3, 5)) {
            check("polls of " + nodes + ", " + flaw, flaw == PollModel.Flaw.NONE, new PollModel(flaw, nodes));
        }
    }

    @Nested
    class Leases {
        private static final int TICKS = FULL ? 2 : 1;

        /** The nodes are alike, and each side of a lease has a clock to spare. */
        @ParameterizedTest
        @EnumSource(names = {"FRONT", "WITNESS"})
        void holdWithAWrongClockOnEachSide(Clock clock) {
            run(true, LeaseModel.Flaw.NONE, clock, Clock.A);
        }

        @Test
        void failWithTwoOnOneSide() {
            run(false, LeaseModel.Flaw.NONE, Clock.FRONT, Clock.WITNESS);
            run(false, LeaseModel.Flaw.NONE, Clock.A, Clock.B);
        }

        @ParameterizedTest
        @EnumSource(mode = EXCLUDE, names = "NONE")
        void needEveryPartOfTheRule(LeaseModel.Flaw flaw) {
            run(
                    false,
                    flaw,
                    switch (flaw) {
                        case FRONT_TRUSTS_ITS_WITNESS -> Clock.WITNESS;
                        case NODE_TRUSTS_ITS_OWN_CLOCK, NODE_TRUSTS_A_PEERS_CLOCK, PEER_FIRST_READ_BEFORE_THE_GRANT ->
                            Clock.A;
                        default -> Clock.FRONT;
                    });
        }

        private static void run(boolean sound, LeaseModel.Flaw flaw, Clock... wrong) {
            LeaseModel.Setup setup = new LeaseModel.Setup(Set.of(wrong), flaw, TICKS);
            check("leases, " + setup, sound, new LeaseModel(setup));
        }
    }

    @Nested
    class Foundings {
        @ParameterizedTest
        @EnumSource(mode = EXCLUDE, names = "MINORITY_OLD_ALL_OWED")
        void loseNoOwedTip(Faults faults) {
            run(true, rule(faults, 3, 1, 2, 1, 0));
            if (FULL) {
                run(true, rule(faults, 3, 2, 2, 1, 0));
                run(true, rule(faults, 3, 1, 1, 2, 1));
                run(true, rule(faults, 5, 1, 1, 1, 0));
            }
        }

        @Test
        void cannotKeepATipThatOnlySilentNodesKnow() {
            run(false, rule(Faults.MINORITY_OLD_ALL_OWED, 3, 1, 2, 1, 0));
        }

        /** Each flaw has faults and bounds under which it shows. The rule is checked under the same or wider ones. */
        @ParameterizedTest
        @EnumSource(mode = EXCLUDE, names = "NONE")
        void needEveryPartOfTheRule(FoundingModel.Flaw flaw) {
            Faults faults = switch (flaw) {
                case NO_CLAIM_ON_DISK, REJOIN_FROM_LEADER_ALONE -> Faults.INTACT_DISKS;
                case PEERS_REPLACE_ARCHIVE -> Faults.ANY_OLD;
                case REPLICAS_IGNORED -> Faults.ANY_OLD_REPLICA_ANSWERS;
                default -> Faults.MINORITY_OLD;
            };
            run(
                    false,
                    switch (flaw) {
                        case RESUME_OLD_GROUP, REJOIN_FROM_LEADER_ALONE, NO_NONCE ->
                            new FoundingModel.Setup(faults, flaw, 3, 1, 1, 2, 0);
                        case ONE_KEY_OVERWRITTEN -> new FoundingModel.Setup(faults, flaw, 3, 2, 1, 1, 0);
                        case NEWEST_BY_EPOCH -> new FoundingModel.Setup(faults, flaw, 3, 3, 1, 1, 0);
                        default -> new FoundingModel.Setup(faults, flaw, 3, 1, 2, 1, 0);
                    });
        }

        private static FoundingModel.Setup rule(
                Faults faults, int nodes, int blocks, int foundings, int terms, int backups) {
            return new FoundingModel.Setup(faults, FoundingModel.Flaw.NONE, nodes, blocks, foundings, terms, backups);
        }

        private static void run(boolean sound, FoundingModel.Setup setup) {
            check("founding, " + setup, sound, new FoundingModel(setup));
        }
    }

    @Nested
    class PollsWithRecovery {
        private static final PolledRecoveryModel.Bounds ONE_FOUNDING =
                new PolledRecoveryModel.Bounds(3, 1, 1, 1, 0, true);
        private static final PolledRecoveryModel.Bounds TWO_BLOCKS =
                new PolledRecoveryModel.Bounds(3, 2, 1, 1, 0, false);
        private static final PolledRecoveryModel.Bounds TWO_TERMS =
                new PolledRecoveryModel.Bounds(3, 1, 1, 2, 0, false);
        private static final PolledRecoveryModel.Bounds TWO_FOUNDINGS =
                new PolledRecoveryModel.Bounds(3, 1, 2, 1, 0, false);
        private static final PolledRecoveryModel.Bounds LEASES =
                new PolledRecoveryModel.Bounds(3, 1, 1, 1, 0, false).withLeases();
        private static final PolledRecoveryModel.Bounds BACKUP = new PolledRecoveryModel.Bounds(3, 1, 1, 1, 1, false);

        /** Only with five nodes can the answers to a rejoin come from nodes that never ran at one moment. */
        private static final PolledRecoveryModel.Bounds FIVE_NODES =
                new PolledRecoveryModel.Bounds(5, 1, 1, 1, 0, true);

        @ParameterizedTest
        @EnumSource(mode = EXCLUDE, names = "MINORITY_OLD_ALL_OWED")
        void neverProveAnOlderTip(Faults faults) {
            run(true, faults, Order.TWO_COMMITS, PolledRecoveryModel.Flaw.NONE, ONE_FOUNDING);
            if (FULL || faults == Faults.INTACT_DISKS || faults == Faults.MINORITY_OLD) {
                run(true, faults, Order.TWO_COMMITS, PolledRecoveryModel.Flaw.NONE, LEASES);
            }
            if (FULL) {
                Stream.of(TWO_FOUNDINGS, TWO_BLOCKS, TWO_TERMS, BACKUP)
                        .forEach(bounds -> run(true, faults, Order.TWO_COMMITS, PolledRecoveryModel.Flaw.NONE, bounds));
            }
            if (FULL && faults == Faults.INTACT_DISKS) {
                run(true, faults, Order.TWO_COMMITS, PolledRecoveryModel.Flaw.NONE, FIVE_NODES);
                Stream.of(TWO_FOUNDINGS, TWO_BLOCKS, TWO_TERMS)
                        .forEach(bounds -> run(
                                true, faults, Order.TWO_COMMITS, PolledRecoveryModel.Flaw.NONE, bounds.withLeases()));
            }
        }

        @Test
        void needTheRecordBetweenTwoCommits() {
            PolledRecoveryModel.Bounds threeTerms = new PolledRecoveryModel.Bounds(3, 1, 0, 3, 0, false);
            run(false, Faults.MINORITY_OLD, Order.RECORD_THEN_COMMIT, PolledRecoveryModel.Flaw.NONE, threeTerms);
            run(false, Faults.MINORITY_OLD, Order.COMMIT_THEN_RECORD, PolledRecoveryModel.Flaw.NONE, ONE_FOUNDING);
        }

        @ParameterizedTest
        @EnumSource(mode = EXCLUDE, names = "NONE")
        void needEveryPartOfTheRule(PolledRecoveryModel.Flaw flaw) {
            Faults faults = switch (flaw) {
                case REJOIN_ENDS_SILENCE, REJOIN_ON_OLD_ANSWERS, REJOIN_FROM_LEADER_ALONE, ANNOUNCED_AT_COMMIT ->
                    Faults.INTACT_DISKS;
                case OWED_BEFORE_A_REPLICA_KNOWS -> Faults.ANY_OLD_REPLICA_ANSWERS;
                default -> Faults.MINORITY_OLD;
            };
            run(
                    false,
                    faults,
                    Order.TWO_COMMITS,
                    flaw,
                    switch (flaw) {
                        case REJOIN_ENDS_SILENCE -> TWO_TERMS;
                        case EPOCH_ONLY -> TWO_BLOCKS;
                        case RESTART_ENDS_LEASES, CLAIM_ENDS_LEASES -> LEASES;
                        default -> ONE_FOUNDING;
                    });
        }

        private static void run(
                boolean sound,
                Faults faults,
                Order order,
                PolledRecoveryModel.Flaw flaw,
                PolledRecoveryModel.Bounds bounds) {
            PolledRecoveryModel.Setup setup = new PolledRecoveryModel.Setup(faults, order, flaw, bounds);
            check("polls with recovery, " + setup, sound, new PolledRecoveryModel(setup));
        }
    }

    @Nested
    class TwoProcessesWithOneName {
        private static final int ANY = TwinsModel.Bounds.UNLIMITED;
        private static final TwinsModel.Bounds ONE_TERM = new TwinsModel.Bounds(3, 1, 0, 1, ANY, true);
        private static final TwinsModel.Bounds TWO_TERMS = new TwinsModel.Bounds(3, 1, 0, 2, ANY, true);
        private static final TwinsModel.Bounds ONE_FOUNDING = new TwinsModel.Bounds(3, 1, 1, 1, ANY, false);
        private static final TwinsModel.Bounds FIVE_NODES = new TwinsModel.Bounds(5, 1, 0, 2, 0, false);
        private static final List<TwinsModel.Bounds> LARGE = List.of(
                new TwinsModel.Bounds(3, 1, 0, 3, ANY, false),
                new TwinsModel.Bounds(3, 1, 1, 1, 3, true),
                new TwinsModel.Bounds(3, 1, 2, 1, 3, false),
                new TwinsModel.Bounds(3, 2, 1, 1, 2, false),
                new TwinsModel.Bounds(3, 1, 1, 2, 2, false),
                new TwinsModel.Bounds(5, 1, 1, 1, 1, false),
                new TwinsModel.Bounds(5, 1, 0, 1, 2, true),
                new TwinsModel.Bounds(5, 1, 0, 2, 1, false));

        /** Only a founder reads the archive, so what it has matters only where foundings are allowed. */
        @ParameterizedTest
        @EnumSource
        void loseNoTip(TwinsModel.Records records) {
            Stream.concat(Stream.of(TWO_TERMS, FIVE_NODES, ONE_FOUNDING), FULL ? LARGE.stream() : Stream.of())
                    .filter(bounds -> bounds.foundings() > 0 || records == TwinsModel.Records.MISSES_TIPS)
                    .forEach(bounds -> run(records, TwinsModel.Flaw.NONE, bounds));
        }

        /** With one term, a flaw shows as what a client sees, and not merely as two leaders. */
        @ParameterizedTest
        @EnumSource(mode = EXCLUDE, names = "NONE")
        void needEveryPartOfTheRule(TwinsModel.Flaw flaw) {
            run(
                    TwinsModel.Records.HAS_TIPS,
                    flaw,
                    switch (flaw) {
                        case ANY_FOUNDING -> ONE_FOUNDING;
                        case UNCHECKED_REJOIN, UNCHECKED_RAFT -> TWO_TERMS;
                        default -> ONE_TERM;
                    });
        }

        private static void run(TwinsModel.Records records, TwinsModel.Flaw flaw, TwinsModel.Bounds bounds) {
            TwinsModel.Setup setup = new TwinsModel.Setup(records, flaw, bounds);
            check("twins, " + setup, flaw == TwinsModel.Flaw.NONE, new TwinsModel(setup));
        }
    }

    private static <S extends StateExplorer.State<S>> void check(String name, boolean sound, S initial) {
        StateExplorer.Result result = StateExplorer.explore(initial);
        System.out.printf("%s: %,d states%n", name, result.states());
        result.counterExample().forEach(step -> System.out.println("    " + step));
        assertThat(result.counterExample().isEmpty())
                .as("%s holds; %s", name, result.counterExample())
                .isEqualTo(sound);
    }
}
