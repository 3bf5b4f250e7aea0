package tipfleet.protocol.chain;

/**
 * One entry of the settled log: a block whose fate only a {@link Rewind} can change, and which is kept for ever.
 *
 * <p>The coordinator numbers the entries from 0 and remembers only the latest. Every replica applies all of them in
 * order, so one count says how far a store has come. One that is far behind skips the entries that the archive has sealed.
 *
 * @param abandoned false for a block of the final chain; true for one that was on a tip's chain and lost to a fork
 */
public record Settled(long sequence, BlockInfo block, boolean abandoned) {}
