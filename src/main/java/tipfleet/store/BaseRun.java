package tipfleet.store;

import java.nio.ByteBuffer;
import tipfleet.store.run.Run;

/**
 * An open run of the base.
 *
 * @param tier 0 for the run of one batch, and one more for each compaction since
 * @param progress how far the base has come with this run and the older ones
 */
record BaseRun(RunName name, int tier, Progress progress, Run content, MappedFile mappedIndex) {
    static BaseRun of(RunName name, Run content, MappedFile mappedIndex) {
        ByteBuffer note = content.note();
        return new BaseRun(name, note.get(), Progress.read(note), content, mappedIndex);
    }

    static byte[] note(int tier, Progress progress) {
        return progress.write(ByteBuffer.allocate(1 + Progress.BYTES).put((byte) tier))
                .array();
    }
}
