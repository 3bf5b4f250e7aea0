package tipfleet.storage.archive;

import java.util.HexFormat;
import tipfleet.protocol.ledger.Hash;

/**
 * Where things are in the archive. A key is a path of parts made of letters, digits, dots, hyphens and underscores. No
 * part begins with a dot, and no key is a folder of another, so that a bucket and a folder can be copied to each other.
 *
 * <p>Listings ascend, so claims and records are named by the complements of their numbers, and the newest lists first:
 * generation 1 is {@code fffffffffffffffe}, and generation 2 is {@code fffffffffffffffd}.
 */
public final class ArchiveKeys {
    public static final String MARKER = "tipfleet-archive";
    /** An operator's tool makes it. While it exists, no run or catalog is deleted. */
    public static final String HOLD = "hold";

    /** {@code tipfleet index} makes it. While it exists, the replicas index the topics of old blocks. */
    public static final String INDEX_TOPICS = "indexing/1/TOPICS";

    /** A second copy of a backup's only record. */
    public static final String SPARE_RECORD = "spare-record";

    public static final String CLAIMS = "claims/";
    public static final String MOVES = "moves/";
    public static final String RECORDS = "records/";
    public static final String BLOCKS = "blocks/";
    public static final String PENDING = "pending/";
    public static final String STAGED = "staged/1/";
    public static final String MEMBERS = "members/";
    public static final String RUNS = "runs/";
    public static final String PARITY = "parity/";
    public static final String PROTECTED = "protected/";
    public static final String IMPORTS = "imports/";
    public static final String IMPORT_MANIFESTS = IMPORTS + "1/manifests/";
    public static final String FOUNDINGS = "foundings/1/";

    /** After a key, it names a second copy of that object. */
    public static final String SPARE = ".spare";

    private static final int MOST_PARTS = 9;
    private static final int LONGEST_PART = 201;
    private static final HexFormat HEX = HexFormat.of();
    private static final int DIGITS = 2 * Long.BYTES;

    private ArchiveKeys() {}

    /** Where in the coordinator's log a record was made. */
    public record RecordPosition(long generation, long term, long index) {}

    public static String claim(long generation, String randomId) {
        return checked(CLAIMS + descending(generation) + "-" + randomId);
    }

    /** Throws {@link IllegalArgumentException} if the key is not a claim's. */
    public static long claimGeneration(String key) {
        return number(key, CLAIMS, 0);
    }

    /** Two operators may pick one number, so the key also has the checksum of the content. */
    public static String move(long number, int checksum) {
        return MOVES + descending(number) + "-" + HEX.toHexDigits(checksum);
    }

    public static String record(long generation, long term, long index) {
        return RECORDS + descending(generation) + "-" + descending(term) + "-" + descending(index);
    }

    /** Throws {@link IllegalArgumentException} if the key is not a record's. */
    public static RecordPosition recordPosition(String key) {
        return new RecordPosition(number(key, RECORDS, 0), number(key, RECORDS, 1), number(key, RECORDS, 2));
    }

    /** The digest is in the key, because one block has a different file in each format, and no object may change. */
    public static String block(Hash hash, Hash digest) {
        return blockPrefix(hash) + HEX.formatHex(digest.toBytes());
    }

    /** The empty object which says that a block's file was stored for a rewind, before anybody had served it. */
    public static String stagedMark(Hash hash, Hash digest) {
        return STAGED + block(hash, digest).substring(BLOCKS.length());
    }

    /** The folder is the hash's last byte, since some ledgers' hashes all begin alike. */
    static String blockPrefix(Hash hash) {
        return BLOCKS + HEX.toHexDigits((byte) hash.w3()) + "/" + HEX.formatHex(hash.toBytes()) + ".";
    }

    /** The key of the object that a spare stands in for. Any other key is its own. */
    public static String original(String key) {
        return key.endsWith(SPARE) ? key.substring(0, key.length() - SPARE.length()) : key;
    }

    /** Such a run has all its parts in one folder, where a large base and the blocks are spread over many. */
    static boolean isOfRunButNoBase(String key) {
        return key.startsWith(RUNS) && !key.contains("_BASE-");
    }

    /** Every read checks its key, and a regular expression took a tenth of a read's time. */
    static boolean isKey(String text) {
        int parts = 1;
        int partLength = 0;
        for (int at = 0; at < text.length(); at++) {
            char next = text.charAt(at);
            if (next == '/' && partLength > 0 && ++parts <= MOST_PARTS) {
                partLength = 0;
            } else if (!(isPlain(next) || (next == '.' && partLength > 0)) || ++partLength > LONGEST_PART) {
                return false;
            }
        }
        return partLength > 0;
    }

    private static boolean isPlain(char each) {
        return each < 128 && (Character.isLetterOrDigit(each) || each == '_' || each == '-');
    }

    static String checked(String key) {
        if (!isKey(key)) {
            throw new IllegalArgumentException("'" + key + "' cannot be a key in the archive");
        }
        return key;
    }

    private static String descending(long number) {
        return HEX.toHexDigits(~number);
    }

    private static long number(String key, String prefix, int place) {
        int start = prefix.length() + place * (DIGITS + 1);
        if (!key.startsWith(prefix) || key.length() < start + DIGITS) {
            throw new IllegalArgumentException(key + " is not the name of one of the archive's " + prefix);
        }
        return ~HexFormat.fromHexDigitsToLong(key, start, start + DIGITS);
    }
}
