package tipfleet.storage.blockfile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class EvenSearchTest {
    @Test
    void anyGuessLeadsToTheLastPlaceThatPassesAndProbesOnlyPlacesThatExist() throws IOException {
        for (int places = 0; places <= 70; places++) {
            for (int passing = 0; passing <= places; passing++) {
                for (int guess = 0; guess <= places; guess++) {
                    assertThat(search(places, passing, guess)).isEqualTo(Math.max(0, passing - 1));
                }
            }
        }
    }

    private static int search(int places, int passing, int guess) throws IOException {
        return EvenSearch.lastPassing(places, guess, place -> {
            assertThat(place).isBetween(0, places - 1);
            return place < passing;
        });
    }
}
