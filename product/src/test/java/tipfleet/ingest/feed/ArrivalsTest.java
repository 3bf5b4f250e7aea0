package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.message.PostNews;

class ArrivalsTest {
    private final GrowingChain ledger = new GrowingChain(8);
    private final BlockInfo half = ledger.childOf(ledger.add(null));
    private final Chain chain = ledger.get().apply(new ChainEvent.BlockStaged(half, Finality.NONE, true));

    private long now;
    private boolean left;
    private final Arrivals arrivals = new Arrivals(() -> now);

    @Test
    void every202HoldsTheBranchForThePause() {
        for (int posts = 0; posts < 10; posts++) {
            try (var post = begin()) {
                post.accepted(half, chain);
            }
            assertThat(news().acceptedAgeNanos()).isZero();
            now += SECOND;
            assertThat(arrivals.holdBranch()).isTrue();
        }

        now += SECOND / 2;
        assertThat(arrivals.holdBranch()).isFalse();
    }

    @Test
    void aPostThatBeginsAfterTheLast202HoldsItHoweverLateOrSlow() {
        arrivals.overtake(0, chain);
        now += 60 * SECOND;
        try (var _ = begin()) {
            now += 60 * SECOND;
            assertThat(arrivals.holdBranch()).isTrue();
        }
        assertThat(arrivals.holdBranch()).isFalse();
    }

    @Test
    void aHungCopyIsOvertakenByALaterOneAndNotByOneThatWasGivenUpForIt() {
        var post = begin();
        post.brings(List.of(half.header()));
        now += 60 * SECOND;

        arrivals.overtake(61 * SECOND, chain);
        assertThat(arrivals.holdBranch()).isTrue();

        arrivals.overtake(59 * SECOND, chain);
        assertThat(arrivals.holdBranch()).isFalse();
        post.failed();
        assertThat(news().refused()).isFalse();
    }

    @Test
    void aBodyThatHasStoppedIsOvertakenOnlyOnceItIsStuck() {
        begin();
        now += 4 * SECOND;
        arrivals.overtake(0, chain);
        assertThat(arrivals.holdBranch()).isTrue();

        now += SECOND;
        arrivals.overtake(0, chain);
        assertThat(arrivals.holdBranch()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBlockThatWasSentAheadIsNeverOvertakenWhileItsClientWaits(boolean twoAhead) {
        BlockInfo next = ledger.childOf(half);
        begin().brings(List.of((twoAhead ? ledger.childOf(next) : next).header()));
        now += 60 * SECOND;
        arrivals.overtake(0, chain);
        assertThat(arrivals.holdBranch()).isTrue();

        left = true;
        arrivals.overtake(0, chain);
        assertThat(arrivals.holdBranch()).isFalse();
    }

    @Test
    void aClientThatLeavesIsTroubleOnceAndIts202CountsForNothing() {
        var post = begin();
        left = true;
        assertThat(news().refused()).isTrue();
        assertThat(arrivals.holdBranch()).isFalse();

        post.judged();
        post.accepted(half, chain);

        assertThat(news()).isEqualTo(new PostNews(null, false, 0, null, null, List.of(), null, List.of()));
    }

    @Test
    void aForkWhosePostHangsIsOfferedWithItsAge() {
        ForkOffer fork = ForkOffer.of(half, chain);
        begin().offers(fork);
        assertThat(news().fork()).isNull();

        now += 5 * SECOND;
        assertThat(news().fork()).isEqualTo(new PostNews.Fork(fork, 5 * SECOND));
    }

    @Test
    void aRefusalOfTheNextBlockIsToldForTenSecondsWhateverElseIsAccepted() {
        BlockInfo next = ledger.childOf(half);
        refuse(half, ledger.childOf(chain.head().block()));
        assertThat(news().refusedAhead()).isNull();

        refuse(next);
        begin().accepted(half, chain);
        now += 9 * SECOND;
        assertThat(news().refusedAhead()).isEqualTo(new PostNews.Refusal(next.height(), 9 * SECOND));

        now += SECOND;
        assertThat(news().refusedAhead()).isNull();
    }

    @Test
    void aPostThatIsRefusedUnreadMayHaveBeenAnyBlock() {
        refuse();

        assertThat(news().refusedAhead()).isEqualTo(new PostNews.Refusal(PostNews.Refusal.UNREAD, 0));
    }

    @Test
    void theRepeatOfAnEarlierBlockEndsNoTrouble() {
        begin().accepted(half, chain.apply(new ChainEvent.BlockStaged(ledger.childOf(half), Finality.NONE, true)));

        assertThat(news().acceptedAgeNanos()).isNull();
        assertThat(arrivals.holdBranch()).isTrue();
    }

    @Test
    void aBodyThatStoppedJustBeforeItWasOvertakenIsNoTroubleOnceItIsStuck() {
        var post = begin();
        now += SECOND;
        arrivals.overtake(0, chain);

        now += 4 * SECOND;
        news();
        assertThat(arrivals.holdBranch()).isFalse();
        post.failed();
        assertThat(news().refused()).isFalse();
    }

    @Test
    void aPostThatFailedWhileTheFeedKnewNoHeadIsJudgedWhenItDoes() {
        try (var post = begin()) {
            post.mayOffer(seen -> ForkOffer.of(half, seen));
            post.judgeLater();
        }
        assertThat(arrivals.news(Chain.EMPTY, 0, null, false, List.of(), List.of())
                        .fork())
                .isNull();

        now += SECOND;

        assertThat(news().fork()).isEqualTo(new PostNews.Fork(ForkOffer.of(half, chain), SECOND));
        assertThat(news().fork()).isNull();
    }

    @Test
    void aFeedThatWouldNotNoticeAPostVouchesForNoSilence() {
        Runnable overdue = arrivals.probe();
        assertThat(arrivals.holdBranch()).isTrue();
        overdue.run();
        assertThat(arrivals.holdBranch()).isFalse();

        arrivals.stop();
        assertThat(arrivals.holdBranch()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextLeaderHearsOfAForkThatTheLastMayNotHaveLogged(boolean wasHeardLater) {
        arrivals.forkWaits(ForkOffer.of(half, chain));
        assertThat(news().fork()).isNotNull();
        now += 2 * SECOND;

        arrivals.leaderLost(wasHeardLater ? SECOND : 0);

        assertThat(news().fork() == null).isEqualTo(wasHeardLater);
    }

    private void refuse(BlockInfo... line) {
        try (var post = begin()) {
            post.brings(Stream.of(line).map(BlockInfo::header).toList());
            post.failed();
        }
    }

    private Arrivals.Arrival begin() {
        return arrivals.begin(() -> left);
    }

    private PostNews news() {
        return arrivals.news(chain, 0, null, true, List.of(), List.of());
    }
}
