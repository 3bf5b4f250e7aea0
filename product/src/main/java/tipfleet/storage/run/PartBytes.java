package tipfleet.storage.run;

import java.io.IOException;
import tipfleet.storage.blockfile.ByteSource;

/** Where a part's bytes come from. The filter and the directory are read a word at a time, and pages whole. */
public interface PartBytes extends ByteSource {
    /** The big-endian word at a multiple of eight, unchecked. */
    long word(long position) throws IOException;
}
