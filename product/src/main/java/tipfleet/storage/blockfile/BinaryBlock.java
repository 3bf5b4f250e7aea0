package tipfleet.storage.blockfile;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;

/** The form in which fast publishers post a block: the fields of the JSON form, in order, with no index. */
public final class BinaryBlock {
    public static final String MEDIA_TYPE = "application/vnd.tipfleet.block";

    /** "TFPB". */
    static final int MAGIC = 0x54465042;

    /** Version 2 added transfers and binary amounts. Both say so in their own bytes, so one reader takes either. */
    static final int VERSION = 2;

    private BinaryBlock() {}

    public static long size(Block block) {
        long size = 3L * Integer.BYTES + Fields.HEADER_BYTES + Fields.size(block.ethereum());
        size += block.transactions().stream().mapToLong(Fields::size).sum();
        return size
                + block.accounts().stream()
                        .mapToLong(account -> Address.BYTES + Fields.stateSize(account))
                        .sum();
    }

    public static byte[] toBytes(Block block) {
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(size(block)));
        Fields.putHeader(out.putInt(MAGIC).putInt(VERSION), block.header())
                .putInt(block.accounts().size());
        Fields.putBytes(out, block.ethereum());
        block.transactions().forEach(transaction -> Fields.putTransaction(out, transaction));
        block.accounts().forEach(account -> Fields.putState(account.address().write(out), account));
        return out.array();
    }

    /** Checks untrusted bytes as {@link BinaryBlockReader} does. */
    public static Block parse(byte[] bytes) {
        try {
            return new BinaryBlockReader(new ByteArrayInputStream(bytes)).readWhole();
        } catch (IOException e) {
            throw new IllegalStateException("an array cannot fail to be read", e);
        }
    }
}
