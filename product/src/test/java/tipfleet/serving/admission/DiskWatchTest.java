package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskWatchTest {
    @ParameterizedTest
    @CsvSource({"0, false", "32, true"})
    void pagesThatAreReadAheadCountAgainstTheQueriesThatThenFindThem(int pagesFromDisk, boolean cold) {
        AtomicLong sectors = new AtomicLong();
        DiskWatch disk = new DiskWatch(sectors::get);

        for (int batch = 0; batch < 1000 && !disk.isCold(); batch++) {
            disk.watchAhead(32, () -> sectors.addAndGet(8L * pagesFromDisk));
            for (int query = 0; query < 32; query++) {
                disk.watch(() -> "from memory");
            }
        }

        assertThat(disk.isCold()).isEqualTo(cold);
    }
}
