package tipfleet.storage.blockfile;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.ethereum.Topics;

/** Makes the {@link BlockEvents} of one block from its transactions. One thread owns it. */
public final class BlockEventsWriter {
    private final BlockHeader header;
    private final boolean hasMembers;
    private final TermTableWriter addresses = new TermTableWriter(Address.BYTES);
    private final TermTableWriter words = new TermTableWriter(Hash.BYTES);
    private final TermTableWriter derived = new TermTableWriter(Address.BYTES);
    private final TermNumbers contracts = new TermNumbers();

    /** Each is an account's number among the terms and a token's among the contracts, mixed reversibly so that they spread. */
    private LongObjectMap<Boolean> holdings = new LongObjectHashMap<>();

    private final LogSummary logs;

    /** @param hasMembers whether the block has an {@code ethereum} member, without which those of its transactions do not count */
    public BlockEventsWriter(BlockHeader header, boolean hasMembers) {
        this.header = header;
        this.hasMembers = hasMembers;
        logs = new LogSummary(header.transactionCount());
    }

    /** The indexes must rise. A transaction with neither transfers nor a member that counts may be left out. */
    public void add(int index, Transaction transaction) {
        if (!hasMembers && transaction.transfers().isEmpty()) {
            return;
        }
        TermRules.forEach(hasMembers ? transaction : transaction.withoutEthereum(), new TermRules.Visitor() {
            @Override
            public void term(Hash term, TermRole role, @Nullable Address contract) {
                file(term, role, contract, index);
            }

            @Override
            public void log() {
                logs.addLog(index);
            }
        });
    }

    /** The result for a block whose file has none. It is all on the heap. */
    public BlockEvents inMemory() throws IOException {
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(complete()));
        write(new FrameWriter(out, header.hash()), out);
        ByteBuffer bytes = out.flip();
        var frames = new FrameReader((position, into) -> bytes.get((int) position, into), header.hash(), bytes.limit());
        return new BlockEvents(frames, bytes.limit(), ByteBuffer::allocate);
    }

    LogSummary logs() {
        return logs;
    }

    /** Returns the most that {@link #write} will take. Nothing may be added afterwards. */
    long complete() {
        holdings = new LongObjectHashMap<>();
        return (long) contracts.size() * Address.BYTES
                + FrameReader.OVERHEAD
                + addresses.complete()
                + words.complete()
                + derived.complete()
                + BlockEvents.FOOTER_BYTES;
    }

    /** Nothing may follow this in the file. */
    void write(FrameWriter frames, ByteBuffer out) {
        frames.begin();
        contracts.forEach(
                contract -> Objects.requireNonNull(Topics.address(contract)).write(out));
        int[] positions = {
            frames.end(), addresses.write(frames, out), words.write(frames, out), derived.write(frames, out)
        };
        frames.begin().put((byte) (hasMembers ? 1 : 0));
        IntStream.of(positions).forEach(out::putInt);
        frames.end();
    }

    private void file(Hash term, TermRole role, @Nullable Address contract, int index) {
        TermTableWriter table =
                role == TermRole.DERIVED_PARTY ? derived : Topics.address(term) == null ? words : addresses;
        int asset = contract == null ? 0 : 1 + contracts.numberOf(Topics.of(contract));
        int account = table.add(term, TermTable.head(role, asset), index);
        if (role.isOfLog()) {
            logs.addTerm(term, role);
        } else if (contract != null
                && holdings.put(Murmur.fold(header.hash().w3(), (long) account << Integer.SIZE | asset), Boolean.TRUE)
                        == null) {
            table.add(term, TermTable.head(TermRole.HOLDER, asset), holdings.size());
        }
    }
}
