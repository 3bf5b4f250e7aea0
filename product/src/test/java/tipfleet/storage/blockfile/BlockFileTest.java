package tipfleet.storage.blockfile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.os.SetupException;

class BlockFileTest {
    private static final Hash PARENT = new Hash(1, 2, 3, 4);

    @TempDir
    Path folder;

    @Property(tries = 60, seed = "1")
    void aBlockComesBackAsItWasPublished(@ForAll long seed, @ForAll @IntRange(max = 300) int size) throws IOException {
        Block block = new RandomBlocks(seed, 200, 300).withTransfers().block(5, PARENT, size);
        Path file = Files.createTempFile("block", null);
        try {
            assertThat(roundTrip(block, file)).isEqualTo(block);
        } finally {
            Files.delete(file);
        }
    }

    /** Registered digests outlive releases: a block posted again must encode to the bytes that it had before. */
    @Test
    void theBytesOfVersionOneNeverChange() {
        assertThat(EncodedBlock.inFormat1(new RandomBlocks(1, 100, 200).block(5, PARENT, 150))
                        .info()
                        .digest())
                .hasToString("0x32cf66ebcded16b19947ac4ba7e7b36f465ee37c5aba12895bfa3b54329490d6");
    }

    @Test
    void theBytesOfVersionTwoNeverChange() {
        Block block = new RandomBlocks(1, 100, 200).withTransfers().block(5, PARENT, 150);

        assertThat(EncodedBlock.of(block, FeatureLevel.TWO).info().digest())
                .hasToString("0x64ec98d428d3ef89448379117b04c9e10e877ff3f0cf5687625e4ed49d58455d");
    }

    @Test
    void aBlockWithLogsStoresAFilterOfThemThatNeverChanges() throws IOException {
        Bytes logs = Bytes.wrap("{\"logs\":[{\"address\":\"0xAB\",\"topics\":[\"0x01\"]}]}".getBytes(UTF_8));
        Transaction logged = new Transaction(
                PARENT, new Address(0, 0, 1), null, Amount.ZERO, Amount.ZERO, 0, true, Bytes.EMPTY, logs);
        Bytes published = Bytes.wrap("{}".getBytes(UTF_8));
        Block block = new Block(1, new Hash(0, 0, 0, 1), PARENT, 0, List.of(logged), List.of(), published);
        BlockMember member = new BlockMember(BlockMember.store(published, List.of(logs)));

        assertThat(roundTrip(block, folder.resolve("logs"))).isEqualTo(block);
        assertThat(BlockMember.store(published, List.of(logs)))
                .hasToString("0x01000000101502002312501908044900101d400c427b7d");
        int lastSlice = 1 << (BlockMember.SLICES - 1);
        assertThat(member.slicesWith(BlockMember.key(BlockMember.ADDRESS, "0xab")))
                .isEqualTo(lastSlice);
        assertThat(member.slicesWith(BlockMember.key(1, "0x01"))).isEqualTo(lastSlice);
        assertThat(member.slicesWith(BlockMember.key(2, "0x01"))).isZero();
        assertThat(new BlockMember(published).slicesWith(BlockMember.key(2, "0x01")))
                .as("format 1 has no filter, and rules nothing out")
                .isEqualTo(BlockMember.ALL_SLICES);
    }

    @Test
    void aBlockPostedAgainIsRecognisedInTheFormatThatItWasRegisteredIn() {
        Block block = new RandomBlocks(1, 100, 200).withTransfers().block(5, PARENT, 150);
        Block changed = new Block(5, block.hash(), PARENT, block.time(), block.transactions(), List.of(), Bytes.EMPTY);

        for (EncodedBlock known : List.of(
                EncodedBlock.of(block), EncodedBlock.of(block, FeatureLevel.TWO), EncodedBlock.inFormat1(block))) {
            assertThat(EncodedBlock.of(block, FeatureLevel.TWO)
                            .orInFormatOf(known.info())
                            .map(EncodedBlock::bytes))
                    .contains(known.bytes());
            assertThat(EncodedBlock.of(block).orInFormatOf(known.info()).map(EncodedBlock::bytes))
                    .contains(known.bytes());
            assertThat(EncodedBlock.of(changed).orInFormatOf(known.info())).isEmpty();
        }
    }

    @Property(tries = 40, seed = "2")
    void everyLookUpAgreesWithTheBlockInEitherFormat(
            @ForAll long seed, @ForAll @IntRange(max = 400) int size, @ForAll boolean old) throws IOException {
        RandomBlocks blocks = new RandomBlocks(seed, 60, 500);
        Block block = (old ? blocks : blocks.withTransfers()).block(5, PARENT, size);
        EncodedBlock encoded = old ? EncodedBlock.inFormat1(block) : EncodedBlock.of(block);
        BlockFile file = new BlockFile(
                encoded.info(), (position, into) -> encoded.bytes().get((int) position, into));
        BlockIndex index = file.loadIndex();

        assertThat(file.decode()).isEqualTo(block);
        for (Hash hash : blocks.transactionHashes) {
            assertThat(Optional.ofNullable(index.transaction(Key.of(hash))).map(EncodedTransaction::decode))
                    .isEqualTo(block.transactions().stream()
                            .filter(each -> each.hash().equals(hash))
                            .findAny());
        }
        for (Address address : blocks.addresses) {
            assertThat(Optional.ofNullable(index.account(Key.of(address), address)))
                    .isEqualTo(block.accounts().stream()
                            .filter(each -> each.address().equals(address))
                            .findAny());
            for (int before : new int[] {0, size / 3, size}) {
                List<Transaction> found = new ArrayList<>();
                int end = before == size ? BlockIndex.END : file.position(before);
                index.visitHistory(
                        Key.of(address),
                        end,
                        at -> found.add(file.transaction(at).decode()));
                assertThat(found.reversed())
                        .isEqualTo(block.transactions().subList(0, before).stream()
                                .filter(each -> each.parties().contains(address))
                                .toList());
            }
        }
    }

    @Property(tries = 10, seed = "3")
    void aPointerIsReadWithOneRangeOfTheFile(@ForAll long seed, @ForAll boolean old) throws IOException {
        RandomBlocks blocks = new RandomBlocks(seed, 60, 100);
        Block block = (old ? blocks : blocks.withTransfers()).block(5, PARENT, 50);
        EncodedBlock encoded = old ? EncodedBlock.inFormat1(block) : EncodedBlock.of(block);
        List<EncodedTransaction> scanned = new ArrayList<>();
        new BlockFile(encoded.info(), (position, into) -> encoded.bytes().get((int) position, into)).scan(scanned::add);

        assertThat(scanned).hasSize(50);
        for (EncodedTransaction each : scanned) {
            Transaction expected = block.transactions().get(each.index());
            byte[] range = new byte[each.frameBytes()];
            encoded.bytes().get(each.position(), range);

            assertThat(each.parties()).isEqualTo(expected.parties());
            assertThat(EncodedTransaction.ofFrame(block.hash(), each.position(), range)
                            .decode())
                    .isEqualTo(expected);
            assertThatThrownBy(() -> EncodedTransaction.ofFrame(block.hash(), each.position() + 1, range))
                    .isInstanceOf(DamagedFileException.class);
            assertThatThrownBy(() -> EncodedTransaction.ofFrame(
                            block.hash(), each.position(), Arrays.copyOf(range, range.length - 1)))
                    .isInstanceOf(DamagedFileException.class);
        }
    }

    @Test
    void theLargestIndexForItsSizeFits() throws IOException {
        Amount most = Amount.of(BigInteger.ONE.shiftLeft(256).subtract(BigInteger.ONE));
        for (Amount balance : List.of(Amount.ZERO, most)) {
            List<Account> accounts = IntStream.range(0, 40_000)
                    .mapToObj(i -> new Account(new Address(0, 0, i), balance, 0))
                    .toList();
            Block onlyAccounts = new Block(1, new Hash(0, 0, 0, 1), PARENT, 0, List.of(), accounts, Bytes.EMPTY);
            assertThat(roundTrip(onlyAccounts, folder.resolve("accounts"))).isEqualTo(onlyAccounts);
        }
        Block strangers = paymentsBetweenStrangers(40_000);
        assertThat(roundTrip(strangers, folder.resolve("payments"))).isEqualTo(strangers);
    }

    @Test
    void namesThatAreCountersAreFoundWithOneReadAndMissedWithAlmostNone() throws IOException {
        int count = 20_000;
        EncodedBlock encoded = EncodedBlock.of(paymentsBetweenStrangers(count));
        List<Long> reads = new ArrayList<>();
        BlockIndex index = new BlockFile(encoded.info(), (position, into) -> {
                    reads.add(position);
                    encoded.bytes().get((int) position, into);
                })
                .loadIndex();

        reads.clear();
        for (int i = 0; i < count; i++) {
            assertThat(index.transaction(Key.of(new Hash(0, 0, 0, i)))).isNotNull();
        }
        assertThat(reads).hasSizeBetween(count, count + count / 1000);

        reads.clear();
        for (int i = count; i < 2 * count; i++) {
            assertThat(index.transaction(Key.of(new Hash(0, 0, 0, i)))).isNull();
        }
        assertThat(reads).hasSizeLessThan(count / 1000);
    }

    @Test
    void everyByteOfTheFileIsUnderAChecksum() throws IOException {
        EncodedBlock encoded =
                EncodedBlock.of(new RandomBlocks(3, 2, 55).withTransfers().block(5, PARENT, 55));
        byte[] bytes = new byte[(int) encoded.info().sizeBytes()];
        encoded.bytes().get(bytes);
        BlockFile file = new BlockFile(
                encoded.info(), (position, into) -> ByteBuffer.wrap(bytes).get((int) position, into));

        for (int at = 0; at < bytes.length; at++) {
            bytes[at] ^= (byte) (1 << (at % 8));
            assertThatThrownBy(() -> readEverything(file), "byte %d", at).isInstanceOf(DamagedFileException.class);
            bytes[at] ^= (byte) (1 << (at % 8));
        }
        readEverything(file);
    }

    @Test
    void aPageOfHugeTransactionsIsReadOnlyAsFarAsItIsWanted() throws IOException {
        int dataBytes = 1 << 20;
        List<Transaction> huge = IntStream.range(0, 10)
                .mapToObj(i -> {
                    byte[] data = new byte[i % 2 == 0 ? dataBytes : 10];
                    new Random(i).nextBytes(data);
                    return payment(i, Bytes.wrap(data));
                })
                .toList();
        EncodedBlock encoded =
                EncodedBlock.of(new Block(1, new Hash(0, 0, 0, 1), PARENT, 0, huge, List.of(), Bytes.EMPTY));
        List<Integer> reads = new ArrayList<>();
        BlockFile file = new BlockFile(encoded.info(), (position, into) -> {
            reads.add(into.length);
            encoded.bytes().get((int) position, into);
        });

        List<Transaction> page = new ArrayList<>();
        file.transactions(1, 100, (_, _, transaction) -> transaction, each -> page.add(each) && page.size() < 3);

        assertThat(page).isEqualTo(huge.subList(1, 4));
        assertThat(reads.stream().mapToInt(Integer::intValue).sum()).isLessThan(2 * dataBytes);
        assertThat(file.decode().transactions()).isEqualTo(huge);
    }

    @Test
    void aFileOfALaterVersionIsNotTakenForADamagedOne() throws IOException {
        EncodedBlock encoded = EncodedBlock.of(paymentsBetweenStrangers(1));
        ByteBuffer later = ByteBuffer.allocate(Layout.FRAME_BYTES);
        FrameWriter frames = new FrameWriter(later, encoded.info().hash());
        frames.begin().put(encoded.bytes().slice(Integer.BYTES, Layout.FRAME_BYTES - FrameReader.OVERHEAD));
        later.putInt(2 * Integer.BYTES, 4);
        frames.end();
        Path file = Files.write(folder.resolve("later"), later.array());

        assertThatThrownBy(() -> BlockFile.header(file, encoded.info().hash()))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("format 4");
    }

    /** The first steps give more positions than the list has frames, and the last gives fewer. */
    @Test
    void positionsGiveTheirTransactionsIndexesWhetherManyOrFew() throws IOException {
        EncodedBlock encoded = EncodedBlock.of(paymentsBetweenStrangers(640));
        BlockFile file = new BlockFile(
                encoded.info(), (position, into) -> encoded.bytes().get((int) position, into));
        List<EncodedTransaction> all = new ArrayList<>();
        file.scan(all::add);

        for (int step : List.of(1, 9, 213)) {
            List<EncodedTransaction> some =
                    all.stream().filter(each -> each.index() % step == 0).toList();

            assertThat(file
                            .indexesAt(some.stream()
                                    .mapToInt(EncodedTransaction::position)
                                    .toArray())
                            .stream())
                    .containsExactlyElementsOf(
                            some.stream().map(EncodedTransaction::index).toList());
        }
        assertThatThrownBy(() -> file.indexesAt(
                        all.stream().mapToInt(each -> each.position() + 1).toArray()))
                .isInstanceOf(DamagedFileException.class);
    }

    @Test
    void anotherBlocksFileIsNotMistakenForThisOne() {
        Block block = paymentsBetweenStrangers(3);
        Block twin = new Block(1, new Hash(9, 9, 9, 9), PARENT, 0, block.transactions(), List.of(), Bytes.EMPTY);
        ByteBuffer twinsBytes = EncodedBlock.of(twin).bytes();
        BlockFile file =
                new BlockFile(EncodedBlock.of(block).info(), (position, into) -> twinsBytes.get((int) position, into));

        assertThatThrownBy(() -> file.transactions(0, 1, (_, _, transaction) -> transaction, _ -> true))
                .isInstanceOf(DamagedFileException.class);
    }

    @Test
    void eachChunkIsCheckedAloneAgainstTheRegisteredDigest() throws IOException {
        EncodedBlock encoded = EncodedBlock.of(paymentsBetweenStrangers(2_000));
        Path file = folder.resolve("block");
        encoded.writeTo(file);
        ChunkDigests received = ChunkDigests.parse(ChunkDigests.of(file).toBytes());
        int last = received.count() - 1;
        ByteBuffer lastChunk = encoded.bytes().position(last * ChunkDigests.CHUNK_BYTES);

        assertThat(received.root()).isEqualTo(encoded.info().digest());
        assertThat(last).isPositive();
        assertThat(received.matches(0, encoded.bytes().limit(ChunkDigests.CHUNK_BYTES)))
                .isTrue();
        assertThat(received.matches(last, lastChunk)).isTrue();
        assertThat(received.matches(0, lastChunk)).isFalse();
        assertThat(received.matches(last + 1, lastChunk)).isFalse();
        assertThat(received.matches(last, lastChunk.limit(lastChunk.limit() - 1)))
                .isFalse();
    }

    private static void readEverything(BlockFile file) throws IOException {
        file.decode();
        BlockIndex index = file.loadIndex();
        index.visitHistory(Key.of(new Address(0, 0, 0)), BlockIndex.END, _ -> true);
        BlockEvents events = file.loadEvents(ByteBuffer::allocate);
        events.forEachKey(false, (_, _) -> {});
        events.forEachDerivedParty((_, _) -> {});
    }

    private static Block roundTrip(Block block, Path file) throws IOException {
        EncodedBlock encoded = EncodedBlock.of(block);
        encoded.writeTo(file);
        BlockFile.verify(file, encoded.info());
        assertThat(BlockFile.describe(file, block.hash(), encoded.info().digest()))
                .isEqualTo(encoded.info());
        return BlockFile.decode(file, encoded.info());
    }

    private static Transaction payment(int number, Bytes data) {
        Address from = new Address(0, 0, 2 * number);
        Address to = new Address(0, 0, 2 * number + 1);
        return new Transaction(
                new Hash(0, 0, 0, number), from, to, Amount.ZERO, Amount.ZERO, 0, true, data, Bytes.EMPTY);
    }

    private static Block paymentsBetweenStrangers(int count) {
        List<Transaction> payments =
                IntStream.range(0, count).mapToObj(i -> payment(i, Bytes.EMPTY)).toList();
        return new Block(1, new Hash(0, 0, 0, 1), PARENT, 0, payments, List.of(), Bytes.EMPTY);
    }
}
