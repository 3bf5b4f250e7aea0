package tipfleet.ingest.blockcheck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.ingest.nodeclient.ScriptedServer.json;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The fees and prices are those of published receipts of OP Stack chains, but for the operator's. */
class L1AttributesTest {
    private static final JsonNode PAYMENT = json("{'type':'0x2','hash':'%s'}".formatted(new Hash(0, 0, 0, 1)));

    /** Two scalars, three numbers of the parent chain's block, two prices and two hashes. */
    private static final String ECOTONE =
            "%08x%08x%048x%064x%064x%0128x".formatted(0x8dd, 0x101c12, 0, 0x5ac004e, 0x56ffb1, 0);

    private static final String PRICES = """
        'l1Fee':'0x3cfa998f','l1GasUsed':'0x6bf','l1GasPrice':'0x5ac004e','l1BaseFeeScalar':'0x8dd',
        'l1BlobBaseFee':'0x56ffb1','l1BlobBaseFeeScalar':'0x101c12'
        """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0x440a5e20 | ""                           | ""
            0x098999be | 000000000000000000000000     | ""
            0x098999be | 000000070000000000000000     | ,'operatorFeeScalar':'0x7','operatorFeeConstant':'0x0'
            0x3db6be2b | 0000000000000000000000090094 | ,'operatorFeeScalar':'0x0','operatorFeeConstant':'0x9','daFootprintGasScalar':'0x94','blobGasUsed':'0x3ddc'
            """)
    void aReceiptsPricesAreThoseOfItsBlockWhateverTheNodeSays(String selector, String end, String added) {
        JsonNode truth = json("{" + PRICES + added + "}");
        ObjectNode given = json("{'l1Fee':'0x3cfa998f','l1GasUsed':'0x06bf'}").asObject();
        L1Attributes attributes =
                L1Attributes.of(deposit(selector + ECOTONE + end)).orElseThrow();

        assertThat(attributes.corrected(PAYMENT, given)).isEqualTo(truth);
        TransactionFee.OP_STACK_FIELDS.forEach(name -> given.putIfAbsent(name, json("'0x1'")));
        assertThat(attributes.corrected(PAYMENT, given)).isEqualTo(truth);
    }

    @Test
    void beforeEcotoneThereIsOneScalar() {
        String input = "0x015d8eb9%0128x%064x%0256x%064x".formatted(0, 0x3d0cda2ecL, 0, 684_000);
        String charged = "'l1Fee':'0xe780df01003bc','l1GasUsed':'0x58b3c'";
        L1Attributes attributes = L1Attributes.of(deposit(input)).orElseThrow();

        assertThat(attributes.corrected(PAYMENT, json("{" + charged + ",'l1FeeScalar':0.7}")))
                .isEqualTo(json("{" + charged + ",'l1GasPrice':'0x3d0cda2ec','l1FeeScalar':'0.684'}"));
        assertThatThrownBy(() -> attributes.corrected(PAYMENT, json("{" + charged.replace("b3c", "b3d") + "}")))
                .hasMessageContaining("do not fit the prices");
    }

    @Test
    void gasThatIsOneOutGivesNoReceipt() {
        L1Attributes attributes =
                L1Attributes.of(deposit("0x440a5e20" + ECOTONE)).orElseThrow();

        for (String gas : List.of("0x6be", "0x6c0")) {
            assertThatThrownBy(() -> attributes.corrected(PAYMENT, json("{" + PRICES.replace("0x6bf", gas) + "}")))
                    .hasMessageContaining("do not fit the prices");
        }
    }

    @Test
    void aReceiptWithoutItsGasOrFeeIsTakenAsItIs() {
        L1Attributes attributes =
                L1Attributes.of(deposit("0x440a5e20" + ECOTONE)).orElseThrow();

        for (String name : List.of("l1GasUsed", "l1Fee")) {
            JsonNode given = json("{" + PRICES + "}").asObject().without(name);

            assertThat(attributes.corrected(PAYMENT, given)).isEqualTo(given);
        }
    }

    @Test
    void aDepositHasNoPricesThoughOpRethGivesItSome() {
        JsonNode first = deposit("0x440a5e20" + ECOTONE);

        assertThat(L1Attributes.of(first).orElseThrow().corrected(first, json("{'status':'0x1'," + PRICES + "}")))
                .isEqualTo(json("{'status':'0x1'}"));
    }

    @Test
    void nobodyButTheChainGivesPrices() {
        String input = "0x440a5e20" + ECOTONE;

        assertThat(L1Attributes.of(deposit(input).put("from", "0x" + "11".repeat(20))))
                .isEmpty();
        assertThat(L1Attributes.of(deposit(input).put("type", "0x2"))).isEmpty();
        assertThat(L1Attributes.of(deposit("0x440a5e20"))).isEmpty();
    }

    private static ObjectNode deposit(String input) {
        return json("{'type':'0x7e','from':'0xdeaddeaddeaddeaddeaddeaddeaddeaddead0001'}")
                .asObject()
                .put("input", input);
    }
}
