package tipfleet.storage.blockfile;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import tipfleet.protocol.ledger.Hash;

/**
 * Numbers distinct terms from 0, and lists them by number. A block may have millions, and a map of objects would take three times the
 * memory. One thread owns it.
 */
final class TermNumbers extends AbstractList<Hash> {
    private static final int WORDS = Hash.BYTES / Long.BYTES;

    /** It keeps a publisher from aiming many terms at one slot. No result depends on it. */
    private final long salt = ThreadLocalRandom.current().nextLong();

    private long[] words = new long[4 * WORDS];

    /** An open table of numbers plus one, at most half full. */
    private int[] slots = new int[8];

    private int count;

    /** A new term gets the next number. */
    int numberOf(Hash term) {
        int slot = slotOf(term);
        if (slots[slot] != 0) {
            return slots[slot] - 1;
        }
        if (words.length == count * WORDS) {
            words = Arrays.copyOf(words, (count + count / 2) * WORDS);
        }
        int at = count * WORDS;
        words[at] = term.w0();
        words[at + 1] = term.w1();
        words[at + 2] = term.w2();
        words[at + 3] = term.w3();
        slots[slot] = ++count;
        if (2 * count > slots.length) {
            slots = new int[2 * slots.length];
            for (int number = 0; number < count; number++) {
                slots[slotOf(get(number))] = number + 1;
            }
        }
        return count - 1;
    }

    @Override
    public Hash get(int number) {
        int at = number * WORDS;
        return new Hash(words[at], words[at + 1], words[at + 2], words[at + 3]);
    }

    @Override
    public int size() {
        return count;
    }

    /** The term's own, or else the free one for it. */
    private int slotOf(Hash term) {
        long hash =
                Murmur.fold(Murmur.fold(Murmur.fold(Murmur.fold(salt, term.w0()), term.w1()), term.w2()), term.w3());
        int slot = (int) hash & (slots.length - 1);
        while (slots[slot] != 0 && !get(slots[slot] - 1).equals(term)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
