package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.UpFleet.eventually;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Minio;
import tipfleet.storage.archive.ObjectStore;

@Tag("tools")
class UpOnS3IT {
    @Test
    void tipMovesWhileTheServerIsDeadAndTheArchiveCatchesUpWhenItReturns(@TempDir Path directory) throws Exception {
        HandLedger ledger = new HandLedger();
        try (Minio minio = new Minio(directory.resolve("s3"));
                ObjectStore bucket = minio.location("fleet").open()) {
            List<Object> options = new ArrayList<>(List.of("--replicas", 2, "--coordinators", 1, "--ledger", "none"));
            options.addAll(minio.location("fleet").options());
            try (UpFleet fleet = new UpFleet(directory.resolve("fleet"), options.toArray())) {
                Block first = ledger.first(0);
                fleet.publishAndAwaitTip(first);

                minio.kill();
                Block last = fleet.publishBranch(ledger, first, 3);
                assertThat(fleet.query("replica-0", "/v1/tip").text()).contains(last.hash());
                fleet.awaitView(
                        "coordinator-0", view -> view.path("alarms").toString().contains("archive_away"));
                minio.start();

                for (Block block : last.chain().toList()) {
                    eventually(
                            () -> new ArchivedBlocks(bucket).versions(Hash.parse(block.hash()), TIMEOUT),
                            files -> files.size() == 1);
                }
                fleet.awaitView("coordinator-0", view -> view.path("alarms").isEmpty());
                assertThat(fleet.directory().resolve("archive")).doesNotExist();
            }
        }
    }
}
