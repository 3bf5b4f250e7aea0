package tipfleet.ingest.blockcheck;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hex;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The prices of the parent chain, which the first transaction of each OP Stack block carries. The members with which a
 * receipt explains its fee are under no root, and clients differ in them, so they are taken from here, as op-geth does.
 * That leaves {@code l1Fee}, which {@link BalanceReplay} checks, and {@code l1GasUsed}, which must agree with it.
 */
final class L1Attributes {
    private static final Address DEPOSITOR = Address.parse("0xdeaddeaddeaddeaddeaddeaddeaddeaddead0001");
    private static final int SELECTOR_BYTES = 4;
    private static final int WORD = 32;
    private static final int GAS_PER_BYTE = 16;
    private static final int SCALAR_DECIMALS = 6;
    private static final BigInteger MILLION = BigInteger.TEN.pow(SCALAR_DECIMALS);

    /** From Ecotone on, each extends the one before. */
    private enum Layout {
        BEDROCK(260),
        ECOTONE(164),
        ISTHMUS(176),
        JOVIAN(178);

        private final int bytes;

        Layout(int bytes) {
            this.bytes = bytes;
        }
    }

    private static final Map<String, Layout> BY_SELECTOR = Map.of(
            "0x015d8eb9", Layout.BEDROCK,
            "0x440a5e20", Layout.ECOTONE,
            "0x098999be", Layout.ISTHMUS,
            "0x3db6be2b", Layout.JOVIAN);

    private final Layout layout;
    private final byte[] input;

    private L1Attributes(Layout layout, byte[] input) {
        this.layout = layout;
        this.input = input;
    }

    /** Empty if the block has none, as on anvil, or has them in a layout that this release does not know. */
    static Optional<L1Attributes> of(JsonNode firstTransaction) {
        if (!isDeposit(firstTransaction)
                || !ReplyFields.address(firstTransaction, "from").equals(DEPOSITOR)) {
            return Optional.empty();
        }
        byte[] input = ReplyFields.bytes(firstTransaction, "input");
        return Optional.ofNullable(BY_SELECTOR.get(Hex.format(Arrays.copyOf(input, SELECTOR_BYTES))))
                .filter(layout -> layout.bytes == input.length)
                .map(layout -> new L1Attributes(layout, input));
    }

    /** The receipt, with the members that every client should have given. One without its L1 fee or gas stays as it is. */
    JsonNode corrected(JsonNode transaction, JsonNode given) {
        if (!isDeposit(transaction) && !(given.hasNonNull("l1Fee") && given.hasNonNull("l1GasUsed"))) {
            return given;
        }
        ObjectNode receipt = Encoding.NODES.objectNode().setAll(given.asObject());
        receipt.remove(TransactionFee.OP_STACK_FIELDS);
        if (isDeposit(transaction)) {
            return receipt;
        }
        BigInteger fee = ReplyFields.quantity(given, "l1Fee");
        BigInteger gas = ReplyFields.quantity(given, "l1GasUsed");
        put(receipt, "l1Fee", fee);
        put(receipt, "l1GasUsed", gas);
        boolean agrees = layout == Layout.BEDROCK ? addBedrock(receipt, gas, fee) : addEcotone(receipt, gas, fee);
        if (!agrees) {
            throw new NodeException("the l1Fee and l1GasUsed of transaction " + ReplyFields.hash(transaction, "hash")
                    + " do not fit the prices in its block's first transaction");
        }
        return receipt;
    }

    /** Returns whether that much gas costs that fee. */
    private boolean addBedrock(ObjectNode receipt, BigInteger gas, BigInteger fee) {
        BigInteger price = put(receipt, "l1GasPrice", number(SELECTOR_BYTES + 2 * WORD, WORD));
        BigInteger scalar = number(SELECTOR_BYTES + 7 * WORD, WORD);
        receipt.put(
                "l1FeeScalar",
                new BigDecimal(scalar, SCALAR_DECIMALS).stripTrailingZeros().toPlainString());
        return gas.multiply(price).multiply(scalar).divide(MILLION).equals(fee);
    }

    /** The same. Since Fjord the fee is for an estimate of the compressed size, and the gas is that rounded down. */
    private boolean addEcotone(ObjectNode receipt, BigInteger gas, BigInteger fee) {
        BigInteger sixteen = BigInteger.valueOf(GAS_PER_BYTE);
        BigInteger forCalldata = put(receipt, "l1GasPrice", number(36, WORD))
                .multiply(put(receipt, "l1BaseFeeScalar", number(4, Integer.BYTES)))
                .multiply(sixteen);
        BigInteger forBlobs = put(receipt, "l1BlobBaseFee", number(68, WORD))
                .multiply(put(receipt, "l1BlobBaseFeeScalar", number(8, Integer.BYTES)));
        if (layout != Layout.ECOTONE && number(164, Integer.BYTES + Long.BYTES).signum() != 0) {
            put(receipt, "operatorFeeScalar", number(164, Integer.BYTES));
            put(receipt, "operatorFeeConstant", number(168, Long.BYTES));
        }
        if (layout == Layout.JOVIAN) {
            BigInteger scalar = put(receipt, "daFootprintGasScalar", number(176, Short.BYTES));
            put(receipt, "blobGasUsed", gas.divide(sixteen).multiply(scalar));
        }
        BigInteger price = forCalldata.add(forBlobs);
        BigInteger unit = MILLION.multiply(sixteen);
        return gas.multiply(price).divide(unit).compareTo(fee) <= 0
                && fee.compareTo(gas.add(BigInteger.ONE).multiply(price).divide(unit)) <= 0;
    }

    private BigInteger number(int offset, int bytes) {
        return new BigInteger(1, input, offset, bytes);
    }

    private static BigInteger put(ObjectNode receipt, String name, BigInteger value) {
        receipt.put(name, Quantity.format(value));
        return value;
    }

    private static boolean isDeposit(JsonNode transaction) {
        return transaction.hasNonNull("type")
                && ReplyFields.number(transaction, "type") == TransactionType.DEPOSIT.code();
    }
}
