package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.UpFleet.eventually;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.testing.KnownIssue;

/** {@code restore --force} at a second site, while the first is alive and cut off from the archive. */
class LiveOldSiteIT {
    /** More than the fork window, so that the old site settles some. */
    private static final int LATE_TIPS = 20;

    private final HandLedger ledger = new HandLedger();
    private final Resources open = new Resources();

    @TempDir
    private Path folder;

    private FaultyBucket bucket;
    private CuttableProxy oldSitesLink;
    private UpFleet old;
    private UpFleet restored;
    private Block shared;

    @BeforeEach
    void restoreBesideTheOldSite() throws Exception {
        bucket = open.add(new FaultyBucket(folder.resolve("bucket")));
        oldSitesLink = open.add(new CuttableProxy(bucket.server().url().getPort()));
        old = site("old", URI.create("http://127.0.0.1:" + oldSitesLink.port()));
        shared = ledger.first(1);
        old.publishAndAwaitTip(shared);
        eventually(
                () -> new ArchivedBlocks(bucket).versions(Hash.parse(shared.hash()), TIMEOUT),
                files -> !files.isEmpty());
        oldSitesLink.cut();

        Path credentials = Files.createDirectories(FleetFile.credentials(folder.resolve("restored")));
        try (Stream<Path> files = Files.list(FleetFile.credentials(old.directory()))) {
            for (Path file : files.toList()) {
                Files.copy(file, credentials.resolve(file.getFileName()));
            }
        }
        restored = site("restored", bucket.server().url());
        restored.awaitTheCallForARestore();
        Launcher.Result restore = restored.run("restore", "--force");
        assertThat(restore.status()).as(restore.err()).isZero();
        assertThat(tipOf(restored)).isEqualTo(shared.hash());
    }

    @AfterEach
    void stop() throws Exception {
        open.close();
    }

    @Test
    void theRestoredFleetHasEveryTipThatTheOldSiteServes() throws Exception {
        Block late = serveLateTips();
        healUntilItLearnsOfTheRestore();

        KnownIssue.shows(() -> assertThat(tipOf(restored)).isEqualTo(late.hash()));
    }

    @Test
    void theOldSiteNamesItsLastTipAndTheCommandsThatPostItToTheRestoredFleet() throws Exception {
        Block late = serveLateTips();

        String alarms = healUntilItLearnsOfTheRestore();

        assertThat(alarms).contains(late.height() + ":" + late.hash(), "--from 2 " + late.hash(), "tipfleet publish");
        assertThat(alarms).contains("only if that block is still on the ledger's chain", "from a lower height");
        Launcher.Result export = Launcher.run("export", "--dir", old.data("replica-0"), "--from", 2, late.hash());
        assertThat(export.out().lines()).as(export.err()).hasSize(LATE_TIPS);
        Launcher.Result publish =
                restored.run("publish", "--wait", Files.writeString(folder.resolve("late"), export.out()));
        assertThat(publish.status()).as(publish.err()).isZero();
        assertThat(tipOf(restored)).isEqualTo(late.hash());
    }

    @Test
    void aRestoredFleetThatHasGoneOnKeepsItsBranchAndTheOldSitesTipsCanBeExported() throws Exception {
        Block late = serveLateTips();
        Block own = restored.publishBranch(ledger, shared, LATE_TIPS);

        String alarms = healUntilItLearnsOfTheRestore();

        assertThat(alarms).contains(late.hash()).doesNotContain("tipfleet publish");
        assertThat(tipOf(restored)).isEqualTo(own.hash());
        assertThat(old.export("--from", 2, late.hash()).out().lines()).hasSize(LATE_TIPS);
    }

    @Test
    void anOldSiteThatServedNothingNewNamesNoTip() throws Exception {
        assertThat(healUntilItLearnsOfTheRestore()).doesNotContain("tipfleet export");
    }

    private Block serveLateTips() {
        Block late = old.publishBranch(ledger, shared, LATE_TIPS);
        assertThat(tipOf(old)).isEqualTo(late.hash());
        return late;
    }

    /** Returns the old site's alarms. */
    private String healUntilItLearnsOfTheRestore() throws IOException {
        oldSitesLink.heal();
        return eventually(old::alarmsOfRunningCoordinators, alarms -> alarms.contains("has been restored"));
    }

    private UpFleet site(String name, URI endpoint) throws IOException {
        List<Object> options = new ArrayList<>(List.of("--replicas", 2, "--ledger", "none"));
        options.addAll(bucket.location().options());
        options.set(options.indexOf("--archive-endpoint") + 1, endpoint);
        return open.add(new UpFleet(folder.resolve(name), options.toArray()));
    }

    private static String tipOf(UpFleet site) {
        return site.query("replica-0", "/v1/tip").at("/block/hash");
    }
}
