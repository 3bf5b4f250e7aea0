package tipfleet;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tipfleet.serving.api.Route;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("tipfleet");

    /** A folder may use only the folders on the lines above its own. */
    private static final List<Set<String>> LAYERS = List.of(
            Set.of("protocol"),
            Set.of("runtime"),
            Set.of("storage"),
            Set.of("coordinator", "ingest", "serving"),
            Set.of("backup", "bulk"),
            Set.of("cli"),
            Set.of("lab"));

    /** The same for the folders of {@code storage}. */
    private static final List<Set<String>> STORAGE_LAYERS = List.of(
            Set.of("ethereum", "blockjson", "disk"),
            Set.of("blockfile"),
            Set.of("archive", "index", "relay"),
            Set.of("run"),
            Set.of("duty", "parts"),
            Set.of("catalog", "parity"),
            Set.of("cache", "search"),
            Set.of("build", "needs"),
            Set.of("refill", "repair"),
            Set.of("history"),
            Set.of("store"));

    private static final List<Set<String>> INGEST_LAYERS = List.of(
            Set.of("publish", "nodeclient", "trie"), Set.of("feed", "blockcheck"), Set.of("reader"), Set.of("follow"));

    @Test
    void dependenciesPointTowardTheLedgerAndTheProtocol() {
        assertThat(upwardUses("tipfleet.", LAYERS)).isEmpty();
    }

    @Test
    void storageIsBuiltUpFromFilesToTheStore() {
        assertThat(upwardUses("tipfleet.storage.", STORAGE_LAYERS)).isEmpty();
    }

    @Test
    void followingIsBuiltUpFromANodesReplies() {
        assertThat(upwardUses("tipfleet.ingest.", INGEST_LAYERS)).isEmpty();
    }

    @Test
    void decisionsArePure() {
        noClasses()
                .that()
                .resideInAPackage("tipfleet.protocol..")
                .and()
                .resideOutsideOfPackages("tipfleet.protocol.ledger", "tipfleet.protocol.mesh")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.io", "java.nio..", "java.net..", "java.util.concurrent..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java.lang.(System|Thread)|java.util.Random|java.time.(Clock|Instant)")
                .check(CLASSES);
    }

    @Test
    void whatChecksTheAnswersSharesNoCodeWithWhatGivesThem() {
        noClasses()
                .that()
                .resideInAnyPackage("tipfleet.lab.model", "tipfleet.lab.load", "tipfleet.lab.check")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "tipfleet.storage.store..",
                        "tipfleet.storage.blockfile",
                        "tipfleet.serving.admission",
                        "tipfleet.serving.api..",
                        "tipfleet.serving.http",
                        "tipfleet.serving.query",
                        "tipfleet.protocol",
                        "tipfleet.protocol.leader",
                        "tipfleet.protocol.log",
                        "tipfleet.protocol.message",
                        "tipfleet.protocol.replica")
                .check(CLASSES);
    }

    @Test
    void readsKnowNoProtocolAndProtocolsKnowNoTransport() {
        noClasses()
                .that()
                .resideInAPackage("tipfleet.serving.query")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("tipfleet\\.serving\\.(?!query\\.).*")
                .check(CLASSES);
        noClasses()
                .that()
                .resideInAnyPackage("tipfleet.serving.api", "tipfleet.serving.rpc")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("tipfleet\\.serving\\.(?!(query|admission|api|rpc)\\.).*")
                .check(CLASSES);
    }

    /** Caches tell queries apart by their read and their form, which is their class unless they say more. */
    @Test
    void aRestQueryHoldsNothingButItsReadUnlessItGivesItsForm() {
        assertThat(CLASSES.get(Route.Query.class).getAllSubclasses())
                .filteredOn(query ->
                        !query.isInterface() && query.tryGetMethod("form").isEmpty())
                .isNotEmpty()
                .allSatisfy(query ->
                        assertThat(query.reflect().getRecordComponents()).hasSize(1));
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("tipfleet.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void noTwoClassesHaveOneName() {
        List<String> names = new ClassFileImporter()
                .importPackages("tipfleet").stream()
                        .filter(JavaClass::isTopLevelClass)
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info"))
                        .toList();

        assertThat(names).doesNotHaveDuplicates();
    }

    private static List<String> upwardUses(String root, List<Set<String>> layers) {
        return CLASSES.stream()
                .filter(type -> type.getPackageName().startsWith(root))
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith(root))
                .filter(use -> {
                    String from = part(root, use.getOriginClass());
                    String to = part(root, use.getTargetClass());
                    return !from.equals(to) && layer(layers, to) >= layer(layers, from);
                })
                .map(Object::toString)
                .toList();
    }

    private static String part(String root, JavaClass type) {
        return type.getPackageName().substring(root.length()).split("\\.", -1)[0];
    }

    private static int layer(List<Set<String>> layers, String part) {
        return layers.indexOf(layers.stream()
                .filter(layer -> layer.contains(part))
                .findFirst()
                .orElseThrow(() -> new AssertionError("give the package " + part + " its layer")));
    }
}
