package tipfleet.protocol.chain;

import java.util.List;

/** Brings a copy of the chain up to date. */
public sealed interface ChainUpdate {
    /** The version that it leads to. */
    long toVersion();

    /** Returns the updated chain, or the same object if there is nothing new or the events start too late for it. */
    Chain applyTo(Chain chain);

    /** The events that follow {@code fromVersion}. Those that a copy already has are skipped. */
    record Events(long fromVersion, List<ChainEvent> events) implements ChainUpdate {
        @Override
        public long toVersion() {
            return fromVersion + events.size();
        }

        @Override
        public Chain applyTo(Chain chain) {
            Chain updated = chain;
            while (updated.version() >= fromVersion && updated.version() < toVersion()) {
                updated = updated.apply(events.get((int) (updated.version() - fromVersion)));
            }
            return updated;
        }
    }

    /** The whole chain. It replaces even a newer one, so the receiver must know that the sender leads. */
    record Copy(Chain chain) implements ChainUpdate {
        @Override
        public long toVersion() {
            return chain.version();
        }

        @Override
        public Chain applyTo(Chain old) {
            return chain.equals(old) ? old : chain;
        }
    }
}
