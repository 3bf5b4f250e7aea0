package tipfleet;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("tipfleet");

    /** A package may use only the packages on the lines above its own. */
    private static final List<Set<String>> LAYERS = List.of(
            Set.of("ledger", "node"),
            Set.of("chain", "ethereum", "record"),
            Set.of("protocol", "net", "blockfile", "blockjson", "check"),
            Set.of("store", "relay", "raft", "control", "publish", "report", "balance"),
            Set.of("query", "synthetic", "follow"),
            Set.of("rpc", "model"),
            Set.of("coordinator", "feed", "replica", "gateway", "load"),
            Set.of("fleet"),
            Set.of("bench", "chaos"),
            Set.of("cli"));

    @Test
    void dependenciesPointTowardTheLedgerAndTheProtocol() {
        List<String> upward = CLASSES.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith("tipfleet."))
                .filter(use -> !part(use.getOriginClass()).equals(part(use.getTargetClass())))
                .filter(use -> layer(use.getTargetClass()) >= layer(use.getOriginClass()))
                .map(Object::toString)
                .toList();

        assertThat(upward).isEmpty();
    }

    @Test
    void decisionsArePure() {
        noClasses()
                .that()
                .resideInAnyPackage("tipfleet.protocol..", "tipfleet.chain")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.io", "java.nio..", "java.net..", "java.util.concurrent..", "tipfleet.node")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java.lang.(System|Thread)|java.util.Random|java.time.(Clock|Instant)")
                .check(CLASSES);
    }

    @Test
    void whatChecksTheAnswersSharesNoCodeWithWhatGivesThem() {
        noClasses()
                .that()
                .resideInAnyPackage("tipfleet.model", "tipfleet.load", "tipfleet.check")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("tipfleet.store", "tipfleet.blockfile", "tipfleet.query", "tipfleet.protocol..")
                .check(CLASSES);
    }

    @Test
    void nodesKnowNothingOfTheToolsThatTestThem() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "tipfleet.coordinator",
                        "tipfleet.feed",
                        "tipfleet.replica",
                        "tipfleet.gateway",
                        "tipfleet.balance",
                        "tipfleet.query",
                        "tipfleet.rpc")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("tipfleet.synthetic", "tipfleet.model", "tipfleet.record", "tipfleet.report")
                .check(CLASSES);
    }

    private static String part(JavaClass type) {
        return type.getPackageName().split("\\.", -1)[1];
    }

    private static int layer(JavaClass type) {
        return LAYERS.indexOf(LAYERS.stream()
                .filter(layer -> layer.contains(part(type)))
                .findFirst()
                .orElseThrow(() -> new AssertionError("give the package " + part(type) + " its layer")));
    }
}
