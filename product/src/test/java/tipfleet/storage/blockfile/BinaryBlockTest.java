package tipfleet.storage.blockfile;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;

class BinaryBlockTest {
    private static final Hash PARENT = new Hash(1, 2, 3, 4);
    private static final Hash HASH = new Hash(5, 6, 7, 8);
    private static final Account ACCOUNT = new Account(new Address(0, 0, 1), Amount.of(7), 0);
    private static final int TRANSACTION_COUNT_AT = 2 * Integer.BYTES + Fields.HEADER_BYTES - Integer.BYTES;

    @Property(tries = 100, seed = "1")
    void aBlockComesBackUnchanged(@ForAll long seed, @ForAll @IntRange(max = 50) int size) {
        Block block = new RandomBlocks(seed, 20, 50).withTransfers().block(5, PARENT, size);
        assertThat(BinaryBlock.parse(BinaryBlock.toBytes(block))).isEqualTo(block);
    }

    @Property(tries = 3000, seed = "2")
    void garbledBytesAreRefusedByFieldOrGiveABlockThatEncodes(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] bytes =
                BinaryBlock.toBytes(new RandomBlocks(seed, 4, 4).withTransfers().block(5, PARENT, 3));
        for (int i = random.nextInt(4); i >= 0; i--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        try {
            Block block = BinaryBlock.parse(bytes);
            assertThat(EncodedBlock.of(block).info().header()).isEqualTo(block.header());
        } catch (InvalidBlockException e) {
            assertThat(e).hasMessageMatching("[a-z]+(\\[\\d+])?(\\.[a-z]+(\\[\\d+])?)*: .+");
        }
    }

    @Test
    void valuesThatStraddleOrOutgrowTheReadersBufferComeBackUnchanged() {
        Block many = new RandomBlocks(1, 500, 50).withTransfers().block(5, PARENT, 3_000);
        Block large =
                new Block(5, HASH, PARENT, 0, many.transactions(), many.accounts(), Bytes.wrap(new byte[300_000]));

        assertThat(BinaryBlock.parse(BinaryBlock.toBytes(many))).isEqualTo(many);
        assertThat(BinaryBlock.parse(BinaryBlock.toBytes(large))).isEqualTo(large);
    }

    @Test
    void aBodyOfAnyOtherLengthIsRefused() {
        byte[] bytes =
                BinaryBlock.toBytes(new RandomBlocks(1, 4, 4).withTransfers().block(5, PARENT, 3));
        for (int length = 0; length < bytes.length + 3; length++) {
            byte[] body = Arrays.copyOf(bytes, length);
            if (length != bytes.length) {
                assertThatThrownBy(() -> BinaryBlock.parse(body)).isInstanceOf(InvalidBlockException.class);
            }
        }
    }

    @Test
    void aFalseCountIsRefusedWithoutAllocatingForIt() {
        byte[] bytes = BinaryBlock.toBytes(block(List.of(payment(1, 0)), List.of()));
        ByteBuffer.wrap(bytes).putInt(TRANSACTION_COUNT_AT, Integer.MAX_VALUE);
        assertThatThrownBy(() -> BinaryBlock.parse(bytes)).hasMessage("transactions[1]: the body ends early");
    }

    @Test
    void anAmountThatIsNotDigitsIsNamed() {
        byte[] bytes = BinaryBlock.toBytes(block(List.of(), List.of(ACCOUNT)));
        bytes[bytes.length - 3] = 1;
        bytes[bytes.length - 2] = '"';
        assertThatThrownBy(() -> BinaryBlock.parse(bytes)).hasMessageStartingWith("accounts[0].balance: ");
    }

    @Test
    void versionOneIsStillRead() {
        ByteBuffer body =
                ByteBuffer.allocate(200).put("TFPB".getBytes(US_ASCII)).putInt(1);
        PARENT.write(HASH.write(body.putLong(1))).putLong(0).putInt(1).putInt(1).put((byte) 0);
        ACCOUNT.address().write(new Hash(0, 0, 0, 1).write(body.put((byte) 2)));
        body.put(new byte[] {1, '0', 1, '0', 5, 0, 0});
        ACCOUNT.address().write(body).put(new byte[] {1, '7', 0});

        assertThat(BinaryBlock.parse(Arrays.copyOf(body.array(), body.position())))
                .isEqualTo(block(List.of(payment(1, 5)), List.of(ACCOUNT)));
    }

    @ParameterizedTest
    @CsvSource({
        "0, 80",
        "1500, 8205dc",
        "999999999999999999, 880de0b6b3a763ffff",
        "1000000000000000002, 89010000000000000002",
        "1000000000000000000000000000000000000, 910100000000000000000000000000000000"
    })
    void anAmountIsItsDigitsInBaseTenToTheEighteenth(String digits, String hex) {
        Amount amount = new Amount(digits);
        ByteBuffer bytes = ByteBuffer.allocate(Amounts.size(amount));
        Amounts.put(bytes, amount);

        assertThat(HexFormat.of().formatHex(bytes.array())).isEqualTo(hex);
        assertThat(Amounts.get(bytes.flip(), "value")).isEqualTo(amount);
    }

    @Test
    void aBlockThatBreaksARuleIsNeverEncoded() {
        assertRefused(block(List.of(payment(1, 0), payment(2, 0), payment(1, 1)), List.of()), "transactions[2].hash");
        assertRefused(block(List.of(), List.of(ACCOUNT, ACCOUNT)), "accounts[1].address");
        assertRefused(new Block(-1, HASH, PARENT, 0, List.of(), List.of(), Bytes.EMPTY), "height");
        assertRefused(new Block(1, HASH, PARENT, -1, List.of(), List.of(), Bytes.EMPTY), "time");
        assertRefused(new Block(1, HASH, HASH, 0, List.of(), List.of(), Bytes.EMPTY), "parent");
        Bytes huge = Bytes.wrap(new byte[BlockRules.LARGEST_MEMBER_BYTES + 1]);
        Transaction heavy =
                new Transaction(HASH, ACCOUNT.address(), null, Amount.ZERO, Amount.ZERO, 0, true, huge, Bytes.EMPTY);
        assertRefused(block(List.of(heavy), List.of()), "transactions[0].data");
        var transfer = new Transfer(null, ACCOUNT.address(), ACCOUNT.address(), Amount.ZERO);
        Transaction busy = payment(1, 0).withTransfers(Collections.nCopies(BlockRules.MOST_TRANSFERS + 1, transfer));
        assertRefused(block(List.of(busy), List.of()), "transactions[0].transfers");
    }

    private static void assertRefused(Block block, String field) {
        assertThatThrownBy(() -> EncodedBlock.of(block))
                .isInstanceOf(InvalidBlockException.class)
                .hasMessageStartingWith(field + ": ");
    }

    private static Block block(List<Transaction> transactions, List<Account> accounts) {
        return new Block(1, HASH, PARENT, 0, transactions, accounts, Bytes.EMPTY);
    }

    private static Transaction payment(long hash, long nonce) {
        return new Transaction(
                new Hash(0, 0, 0, hash),
                ACCOUNT.address(),
                null,
                Amount.ZERO,
                Amount.ZERO,
                nonce,
                true,
                Bytes.EMPTY,
                Bytes.EMPTY);
    }
}
