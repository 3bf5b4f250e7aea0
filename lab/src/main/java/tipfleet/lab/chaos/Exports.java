package tipfleet.lab.chaos;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.lab.check.Summaries;
import tipfleet.lab.fleet.Installation;
import tipfleet.lab.record.FaultLogWriter;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.blockjson.MalformedBlockException;

/** Runs {@code tipfleet export} for former tips, abandoned ones above all, and compares them with the ledger's own. */
final class Exports {
    private static final Logger LOG = LoggerFactory.getLogger(Exports.class);

    private Exports() {}

    /** Exports the first and the last tip, and {@code count} abandoned ones. */
    static void verify(Path fleet, LedgerSettings ledger, Summaries.Tips tips, int count, FaultLogWriter log)
            throws IOException, InterruptedException {
        if (tips.all().isEmpty()) {
            return;
        }
        List<Hash> shuffled = new ArrayList<>(tips.abandoned());
        Collections.shuffle(shuffled, new Random(ledger.seed()));
        Set<Hash> wanted = new HashSet<>(shuffled.subList(0, Math.min(count, shuffled.size())));
        wanted.addAll(List.of(tips.all().getFirst(), tips.all().getLast()));
        SyntheticLedger again = new SyntheticLedger(ledger);
        while (!wanted.isEmpty()) {
            SyntheticBlock block = again.next();
            if (wanted.remove(block.header().hash())) {
                log.exported(block.header().hash(), isExported(fleet, block.toBlock()));
            }
        }
    }

    private static boolean isExported(Path fleet, Block published) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(Installation.command("tool", "export"));
        command.addAll(List.of("--dir", fleet.toString(), published.hash().toString()));
        Process export = Tools.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        byte[] json = export.getInputStream().readAllBytes();
        try {
            return export.waitFor() == 0
                    && BlockJson.read(new ByteArrayInputStream(json)).equals(published);
        } catch (MalformedBlockException e) {
            LOG.warn("the export of {} is no block: {}", published.header(), e.getMessage());
            return false;
        }
    }
}
