package tipfleet.storage.run;

import java.io.IOException;
import tipfleet.storage.index.Index;

/**
 * Gives what a base keeps of sorted entries: each point's newest, to the end of their last block, and then a {@link HeightBitmap} in
 * the place of the rest. It goes by points, so two keys that share one also share a head and a bitmap.
 */
final class HeadCursor extends RunCursor {
    private final RunCursor input;
    private final Index kind;
    private final int headEntries;
    private final int cellBits;

    private int ofPoint;
    /** Making a bitmap has moved the input on already. */
    private boolean moved;

    private boolean hasInput;

    HeadCursor(RunCursor input, Index kind, RunPolicy policy) {
        this.input = input;
        this.kind = kind;
        headEntries = kind.headEntries(policy.wholePerAccount());
        cellBits = policy.cellBits();
    }

    @Override
    boolean next() throws IOException {
        hasInput = moved ? hasInput : input.next();
        moved = false;
        if (!hasInput) {
            return false;
        }
        ofPoint = input.point == point ? ofPoint : 0;
        boolean kept = !input.isBitmap() && (ofPoint < headEntries || (ofPoint > 0 && input.height == height));
        copyFrom(input);
        ofPoint++;
        if (!kept) {
            foldRest();
        }
        return true;
    }

    private void foldRest() throws IOException {
        byte[] key = key(kind);
        HeightBitmap older = new HeightBitmap(height, cellBits);
        do {
            if (input.isBitmap()) {
                older.add(HeightBitmap.of(input));
            } else {
                older.add(input.height, input.height);
            }
            hasInput = input.next();
        } while (hasInput && input.point == point);
        moved = true;
        becomeBitmap(older, key);
    }
}
