package tipfleet.ingest.trie;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.trie.StateFile.Entry;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Nonces;
import tipfleet.storage.ethereum.Keccak;

/**
 * A state file's accounts in a temporary file, in 256 buckets by the first byte of their keys in the state trie. A
 * bucket fits in memory and is a whole subtree, so the root takes one bucket at a time. And which accounts share a
 * bucket does not depend on the file's order, so every follower divides a state alike. Safe for any thread once read.
 */
public final class SortedState implements AutoCloseable {
    public static final int BUCKETS = 256;

    /** A bucket then has about 800,000, which a feed still takes as one block. */
    static final long MAX_ACCOUNTS = 200_000_000;

    private static final Logger LOG = LoggerFactory.getLogger("Follower");
    private static final int EXTENT_BYTES = 64 << 10;
    private static final int BUCKETS_AT_ONCE = 3;
    private static final long PROGRESS_ACCOUNTS = 5_000_000;

    private record Extent(long offset, int length) {}

    private static final class Bucket {
        final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
        final List<Extent> extents = new ArrayList<>();
    }

    private final FileChannel file;
    private final List<Bucket> buckets =
            IntStream.range(0, BUCKETS).mapToObj(_ -> new Bucket()).toList();
    private long accounts;

    private SortedState() throws IOException {
        // On Linux this unlinks it at once, so not even a crash leaves it behind.
        file = FileChannel.open(
                Files.createTempFile("tipfleet-state", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Throws {@link IllegalArgumentException} with what is wrong in the file. */
    public static SortedState read(InputStream in) throws IOException {
        SortedState state = new SortedState();
        try {
            StateFile.read(in, state::add);
            state.buckets.forEach(state::flush);
            return state;
        } catch (RuntimeException e) {
            state.close();
            throw e;
        }
    }

    public long accounts() {
        return accounts;
    }

    /** The state root that these accounts give. If it is a block's, none is missing or wrong. */
    public Hash root() {
        TrieRoot whole = new TrieRoot();
        buckets.stream()
                .gather(Gatherers.mapConcurrent(BUCKETS_AT_ONCE, this::subtree))
                .forEach(whole::putAll);
        return whole.hash();
    }

    /** One of up to {@link #BUCKETS} nearly equal parts, counted from 0. */
    public List<Account> part(int index, int parts) {
        List<Account> part = new ArrayList<>();
        for (Bucket bucket : buckets.subList(index * BUCKETS / parts, (index + 1) * BUCKETS / parts)) {
            forEach(bucket, entry -> part.add(entry.account()));
        }
        return part;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void add(Entry entry) {
        if (++accounts > MAX_ACCOUNTS) {
            throw new IllegalArgumentException("it has over " + MAX_ACCOUNTS + " accounts");
        }
        if (accounts % PROGRESS_ACCOUNTS == 0) {
            LOG.info("Read {} accounts of the state file", accounts);
        }
        byte[] address = entry.account().address().toBytes();
        Bucket bucket = buckets.get(Keccak.hash(address)[0] & 0xff);
        ByteArrayOutputStream out = bucket.unwritten;
        out.writeBytes(address);
        writeNumber(out, entry.account().balance().toBigInteger());
        writeNumber(out, Nonces.toBigInteger(entry.account().nonce()));
        out.write(entry.isPlain() ? 0 : 1);
        if (!entry.isPlain()) {
            out.writeBytes(entry.storageRoot().toBytes());
            out.writeBytes(entry.codeHash().toBytes());
        }
        if (out.size() >= EXTENT_BYTES) {
            flush(bucket);
        }
    }

    private void flush(Bucket bucket) {
        ByteBuffer bytes = ByteBuffer.wrap(bucket.unwritten.toByteArray());
        bucket.unwritten.reset();
        try {
            bucket.extents.add(new Extent(file.position(), bytes.remaining()));
            while (bytes.hasRemaining()) {
                file.write(bytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void forEach(Bucket bucket, Consumer<Entry> action) {
        for (Extent extent : bucket.extents) {
            ByteBuffer in = load(extent);
            while (in.hasRemaining()) {
                Account account = new Account(Address.read(in), Amount.of(readNumber(in)), Nonces.of(readNumber(in)));
                action.accept(
                        in.get() == 0
                                ? new Entry(account, Entry.NO_STORAGE, Entry.NO_CODE)
                                : new Entry(account, Hash.read(in), Hash.read(in)));
            }
        }
    }

    private ByteBuffer load(Extent extent) {
        ByteBuffer bytes = ByteBuffer.allocate(extent.length());
        try {
            while (bytes.hasRemaining()) {
                if (file.read(bytes, extent.offset() + bytes.position()) < 0) {
                    throw new IOException("the temporary file has been cut short");
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.flip();
    }

    private TrieRoot subtree(Bucket bucket) {
        TrieRoot trie = new TrieRoot();
        forEach(bucket, entry -> trie.put(Keccak.hash(entry.account().address().toBytes()), entry.encoded()));
        return trie.folded();
    }

    private static void writeNumber(ByteArrayOutputStream out, BigInteger number) {
        byte[] bytes = number.toByteArray();
        out.write(bytes.length);
        out.writeBytes(bytes);
    }

    private static BigInteger readNumber(ByteBuffer in) {
        byte[] bytes = new byte[in.get()];
        in.get(bytes);
        return new BigInteger(bytes);
    }
}
