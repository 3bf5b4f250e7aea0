package tipfleet.protocol.hedge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private final RetryBudget budget = new RetryBudget();

    @Test
    void whenEverythingIsLateHedgesAddOnlyTheirShare() {
        spend(false);

        int hedges = 0;
        for (int i = 0; i < 100_000; i++) {
            budget.earn(1);
            hedges += spend(false);
        }

        assertThat(hedges).isEqualTo(10_000);
    }

    @Test
    void aLongCalmSavesUpOnlySoManyAndHedgesLeaveTheReserve() {
        budget.earn(1_000_000);

        assertThat(spend(false)).isEqualTo(RetryBudget.MOST_SAVED);
        assertThat(spend(true)).isEqualTo(RetryBudget.RESERVE);
    }

    private int spend(boolean fromReserve) {
        int attempts = 0;
        for (; budget.canPay(fromReserve); attempts++) {
            budget.pay();
        }
        return attempts;
    }
}
