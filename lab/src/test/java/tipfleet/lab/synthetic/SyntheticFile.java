package tipfleet.lab.synthetic;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import tipfleet.bulk.MarksFrame;
import tipfleet.ingest.publish.BranchBody;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.Units;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.blockjson.StateMarks;

/** Prints a synthetic ledger for {@code bench/import}. The arguments are the count of blocks, their size, "json" or "binary", and whether they move tokens. */
final class SyntheticFile {
    private SyntheticFile() {}

    public static void main(String[] arguments) throws IOException {
        SyntheticLedger ledger =
                new SyntheticLedger(LedgerSettings.of(1, Units.bytes(arguments[1]), Duration.ofSeconds(2))
                        .withForkPercent(0)
                        .withTokens(arguments.length > 3 && Boolean.parseBoolean(arguments[3])));
        try (OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out))) {
            for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
                StateMarks marks = new StateMarks(index == 0, 0, 0);
                Block block = ledger.next().toBlock();
                if (arguments[2].equals("json")) {
                    BlockJson.write(new BlockJson.Exported(block, marks, null), out);
                    out.write('\n');
                } else {
                    out.write(MarksFrame.of(marks));
                    out.write(BranchBody.frame(block));
                }
            }
        }
    }
}
