package tipfleet.lab.synthetic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import tipfleet.protocol.ledger.Hash;

class SyntheticNameTest {
    @Property(seed = "1")
    void aHashGivesBackItsLedgerAndSequenceUnlessABitIsChanged(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = LedgerSettings.MAX_BLOCK_BYTES) int blockBytes,
            @ForAll @IntRange(min = 1, max = 86_400_000) int intervalMillis,
            @ForAll @IntRange(max = 100) int forkPercent,
            @ForAll @IntRange(min = LedgerSettings.MIN_ACCOUNTS, max = LedgerSettings.MAX_ACCOUNTS) int accounts,
            @ForAll @IntRange int sequence,
            @ForAll @IntRange(max = 255) int bit) {
        var name = new SyntheticName(
                new LedgerSettings(
                        seed,
                        blockBytes,
                        Duration.ofMillis(intervalMillis),
                        forkPercent,
                        accounts,
                        0,
                        seed % 2 == 0,
                        seed % 3 == 0),
                sequence);
        byte[] damaged = name.hash().toBytes();
        damaged[bit / 8] ^= (byte) (1 << (bit % 8));

        assertThat(SyntheticName.of(name.hash())).contains(name);
        assertThat(SyntheticName.of(Hash.of(damaged))).isEmpty();
    }

    @Property(seed = "1")
    void addressesAndPaymentHashesGiveBackTheirNumbers(@ForAll long seed, @ForAll @IntRange int number) {
        var derived = new Derived(seed);
        long id = Payments.idOf(number, number / 3);

        assertThat(derived.account(derived.address(number))).hasValue(number);
        assertThat(derived.paymentId(derived.paymentHash(id))).hasValue(id);
    }
}
