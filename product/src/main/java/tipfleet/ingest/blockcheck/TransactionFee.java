package tipfleet.ingest.blockcheck;

import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.ledger.Address;
import tools.jackson.databind.JsonNode;

/**
 * What a transaction's sender paid, and to whom.
 *
 * @param tip goes to the block's miner
 * @param vaults what the OP Stack's fee vaults get; whatever else of the total is not the tip is burnt
 */
record TransactionFee(BigInteger gasPrice, BigInteger total, BigInteger tip, Map<Address, BigInteger> vaults) {
    private static final Address BASE_FEE_VAULT = Address.parse("0x4200000000000000000000000000000000000019");
    private static final Address L1_FEE_VAULT = Address.parse("0x420000000000000000000000000000000000001a");
    private static final Address OPERATOR_FEE_VAULT = Address.parse("0x420000000000000000000000000000000000001b");
    private static final long GAS_PER_BLOB = 1 << 17;

    private static final List<String> BLOB_FIELDS = List.of("blobGasPrice");
    static final List<String> OP_STACK_FIELDS = List.of(
            "l1Fee",
            "l1GasPrice",
            "l1GasUsed",
            "l1FeeScalar",
            "l1BaseFeeScalar",
            "l1BlobBaseFee",
            "l1BlobBaseFeeScalar",
            "operatorFeeScalar",
            "operatorFeeConstant",
            "daFootprintGasScalar",
            "blobGasUsed");

    static TransactionFee of(
            TransactionType type,
            JsonNode transaction,
            long gasUsed,
            JsonNode receipt,
            BigInteger baseFee,
            ChainRules rules) {
        if (type == TransactionType.DEPOSIT) {
            return new TransactionFee(ZERO, ZERO, ZERO, Map.of());
        }
        BigInteger gas = BigInteger.valueOf(gasUsed);
        BigInteger price = transaction.has("maxFeePerGas")
                ? ReplyFields.quantity(transaction, "maxFeePerGas")
                        .min(baseFee.add(ReplyFields.quantity(transaction, "maxPriorityFeePerGas")))
                : ReplyFields.quantity(transaction, "gasPrice");
        BigInteger total = gas.multiply(price);
        BigInteger tip = gas.multiply(price.subtract(baseFee).max(ZERO));
        if (type == TransactionType.BLOB) {
            long blobGas = blobGas(transaction);
            total = total.add(ReplyFields.quantity(receipt, "blobGasPrice").multiply(BigInteger.valueOf(blobGas)));
        }
        if (rules == ChainRules.ETHEREUM) {
            return new TransactionFee(price, total, tip, Map.of());
        }
        BigInteger l1Fee = ReplyFields.quantityOrZero(receipt, "l1Fee");
        BigInteger operatorFee = operatorFee(gas, receipt);
        return new TransactionFee(
                price,
                total.add(l1Fee).add(operatorFee),
                tip,
                Map.of(BASE_FEE_VAULT, gas.multiply(baseFee), L1_FEE_VAULT, l1Fee, OPERATOR_FEE_VAULT, operatorFee));
    }

    static long blobGas(JsonNode transaction) {
        return GAS_PER_BLOB * transaction.path("blobVersionedHashes").size();
    }

    /** The members of a receipt that explain its fee, and that no root commits to. */
    static List<String> receiptFields(TransactionType type, ChainRules rules) {
        return rules == ChainRules.OP_STACK ? OP_STACK_FIELDS : type == TransactionType.BLOB ? BLOB_FIELDS : List.of();
    }

    /** The Jovian upgrade changed the scalar's unit, and added {@code daFootprintGasScalar} to receipts. */
    private static BigInteger operatorFee(BigInteger gas, JsonNode receipt) {
        BigInteger scaled = gas.multiply(ReplyFields.quantityOrZero(receipt, "operatorFeeScalar"));
        return ReplyFields.quantityOrZero(receipt, "operatorFeeConstant")
                .add(
                        receipt.hasNonNull("daFootprintGasScalar")
                                ? scaled.multiply(BigInteger.valueOf(100))
                                : scaled.divide(BigInteger.valueOf(1_000_000)));
    }
}
