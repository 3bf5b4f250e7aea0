package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ArchiveKeysTest {
    private static final String PART = "[A-Za-z0-9_-][A-Za-z0-9._-]{0,200}";
    private static final Pattern KEY = Pattern.compile("(" + PART + "/){0,8}" + PART);

    @Test
    void aKeyIsUpToNineShortPartsOfPlainCharactersThatBeginWithNoDot() {
        List<String> pieces = List.of("a/", "Z9/", "_-/", "a/", "b/", "c", "d.", ".", "/", "é", " ", "x".repeat(100));
        Random random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            String text = random.ints(random.nextInt(12), 0, random.nextInt(6, pieces.size() + 1))
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining());

            assertThat(ArchiveKeys.isKey(text))
                    .as(text)
                    .isEqualTo(KEY.matcher(text).matches());
        }
    }
}
