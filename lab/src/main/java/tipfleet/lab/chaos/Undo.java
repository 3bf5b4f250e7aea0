package tipfleet.lab.chaos;

import java.io.IOException;

/** Ends a fault. */
interface Undo {
    Undo NOTHING = () -> {};

    void run() throws IOException, InterruptedException;
}
