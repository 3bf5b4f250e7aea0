package tipfleet.bulk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Heartbeat;

/** The fleet that gets a past, through its coordinators. */
public final class RunningFleet implements PastImport.Fleet {
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);
    private static final int LOOKS_FOR_THE_RECORD = 120;

    private interface Request {
        void send() throws IOException, InterruptedException;
    }

    private final AdminClient admin;
    private final BulkImport bulk;

    public RunningFleet(AdminClient admin, BulkImport bulk) {
        this.admin = admin;
        this.bulk = bulk;
    }

    @Override
    public void requireManifest(String key) throws IOException {
        ask(() -> admin.importing(key));
    }

    /** A backup copies the archive's record, so it also waits until that has the past. */
    @Override
    public void add(ImportedPast past) throws IOException {
        ask(() -> admin.imported(past));
        for (int look = 0; look < LOOKS_FOR_THE_RECORD; look++) {
            Chain recorded = ArchiveRecords.newestChain(bulk.archive);
            if (recorded != null && recorded.past() != null && recorded.past().firstHeight() <= past.firstHeight()) {
                return;
            }
            Heartbeat.rest(LOOK_INTERVAL);
        }
        throw new IOException("the coordinator has not recorded the import in the archive yet; run it again");
    }

    private void ask(Request request) throws IOException {
        while (true) {
            try {
                request.send();
                return;
            } catch (ApiException e) {
                if (!e.code().equals(AdminClient.REPLICAS_BEHIND) && !e.code().equals(AdminClient.REWINDING)) {
                    throw e.status() == 409 ? new SetupException(String.valueOf(e.getMessage()), e) : e;
                }
                bulk.progress.doing("waiting, since " + e.getMessage());
                Heartbeat.rest(LOOK_INTERVAL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the import is stopping");
            }
        }
    }
}
