package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;
import tipfleet.runtime.net.ApiException;

class BodyBudgetTest {
    private static final long LIMIT = 256_000_000;

    @Test
    void twoHugeRequestsTakeTurnsAndAnOrdinaryOnePassesBetween() throws IOException {
        BodyBudget budget = new BodyBudget(LIMIT);
        InputStream empty = InputStream.nullInputStream();

        try (InputStream _ = budget.admit(empty, LIMIT, 1)) {
            assertThatThrownBy(() -> budget.admit(empty, LIMIT, 1))
                    .isInstanceOfSatisfying(
                            ApiException.class, e -> assertThat(e.status()).isEqualTo(429));
            budget.admit(empty, 30_000_000, 1).close();
        }

        assertThat(budget.admit(empty, LIMIT, 1)).isEmpty();
    }
}
