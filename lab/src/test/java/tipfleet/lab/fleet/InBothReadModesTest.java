package tipfleet.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class InBothReadModesTest {
    private static final Pattern FAULT = Pattern.compile(".*\\.(LocalNode|UpFleet)\\.(kill|stop|pause)\\(.*");

    @Test
    void everyTestThatKillsStopsOrPausesANodeRunsInBothReadModes() {
        assertThat(new ClassFileImporter()
                        .withImportOption(location -> location.contains("IT.class"))
                        .importPackages("tipfleet"))
                .filteredOn(InBothReadModesTest::makesFaults)
                .isNotEmpty()
                .allMatch(test -> test.isAnnotatedWith(InBothReadModes.class));
    }

    private static boolean makesFaults(JavaClass test) {
        return test.getAccessesFromSelf().stream()
                .anyMatch(access ->
                        FAULT.matcher(access.getTarget().getFullName()).matches());
    }
}
