package tipfleet.storage.blockfile;

import java.util.Arrays;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** Hashes or addresses, as their words in one array. A block has too many for the cache to hold them as objects. One thread owns it. */
final class KeyList {
    private static final int ADDRESS_WORDS = 3;
    private static final int HASH_WORDS = 4;

    private final int width;
    private long[] words;
    private int end;

    private KeyList(int width, int expectedKeys) {
        this.width = width;
        words = new long[width * (expectedKeys + 1)];
    }

    static KeyList ofAddresses(int expected) {
        return new KeyList(ADDRESS_WORDS, expected);
    }

    static KeyList ofHashes(int expected) {
        return new KeyList(HASH_WORDS, expected);
    }

    void add(Address address) {
        makeRoom();
        words[end++] = address.w0();
        words[end++] = address.w1();
        words[end++] = Integer.toUnsignedLong(address.w2());
    }

    void add(Hash hash) {
        makeRoom();
        words[end++] = hash.w0();
        words[end++] = hash.w1();
        words[end++] = hash.w2();
        words[end++] = hash.w3();
    }

    int size() {
        return end / width;
    }

    long firstWord(int index) {
        return words[index * width];
    }

    Address address(int index) {
        int at = index * width;
        return new Address(words[at], words[at + 1], (int) words[at + 2]);
    }

    Hash hash(int index) {
        int at = index * width;
        return new Hash(words[at], words[at + 1], words[at + 2], words[at + 3]);
    }

    int compare(int one, int other) {
        for (int word = 0; word < width; word++) {
            if (words[one * width + word] != words[other * width + word]) {
                return Long.compareUnsigned(words[one * width + word], words[other * width + word]);
            }
        }
        return 0;
    }

    private void makeRoom() {
        if (end == words.length) {
            words = Arrays.copyOf(words, 2 * end);
        }
    }
}
