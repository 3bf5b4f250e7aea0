package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class QuorumRoundsTest {
    @Test
    void aReplyFromAnEarlierTermCountsForNothing() {
        QuorumRounds rounds = new QuorumRounds(new Group("a", List.of("a", "b", "c", "d", "e")));
        rounds.begin(1, 900);
        rounds.begin(3, 1);
        rounds.reply("b", 1, 900);

        assertThat(rounds.reply("c", 3, 1))
                .as("only a and c, of five, have confirmed")
                .isEmpty();
    }

    @Test
    void norDoesItSwallowLaterRounds() {
        QuorumRounds rounds = new QuorumRounds(new Group("a", List.of("a", "b", "c")));
        rounds.begin(1, 900);
        rounds.begin(3, 1);
        rounds.reply("b", 1, 900);

        assertThat(rounds.reply("c", 3, 1)).hasValue(1);
    }
}
