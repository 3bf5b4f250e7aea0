package tipfleet.ingest.trie;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.trie.StateFile.Entry;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Keccak;

class StateFileTest {
    private static final String A = "00000000000000000000000000000000000000aa";
    private static final String B = "00000000000000000000000000000000000000Bb";
    private static final String GENESIS = """
        {'config':{'chainId':7},'nonce':'0x0','alloc':{
          '%s':{'balance':'0x0100','nonce':'0x2'},
          '0x%s':{'balance':'1000','code':'0x6000','storage':{'0x01':'0x2a','0x02':'0x00'}}}}
        """.formatted(A, B);

    @Test
    void everyFormatGivesTheSameAccountsAndRoot() {
        State genesis = read(GENESIS);
        String first = "'balance':'256','nonce':2";
        String second =
                "'balance':'0x3e8','nonce':0,'code':'0x6000','storage':{'%s':'2a'}".formatted(new Hash(0, 0, 0, 1));

        assertThat(genesis.accounts())
                .containsExactlyInAnyOrder(
                        new Account(new Address(0, 0, 0xaa), Amount.of(256), 2),
                        new Account(new Address(0, 0, 0xbb), Amount.of(1000), 0));
        assertThat(read("{'root':'ab','accounts':{'0x%s':{%s},'0x%s':{%s}}}".formatted(A, first, B, second)))
                .isEqualTo(genesis);
        assertThat(read("{'root':'ab'}\n{%s,'address':'0x%s'}\n{%s,'address':'0x%s'}\n".formatted(first, A, second, B)))
                .isEqualTo(genesis);
    }

    /** FollowerIT holds the roots of larger states to anvil's. */
    @Test
    void noAccountsGiveEthereumsEmptyRoot() {
        assertThat(read("{'alloc':{}}").root())
                .hasToString("0x56e81f171bcc55a6ff8345e692c0f86e5b48e01b996cadc001622fb5e363b421");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            []                                   | expected a JSON object
            {'alloc':{'$':                       | not valid JSON
            {'alloc':{'0x12':{}}}                | account 1: expected 0x and 40 hex digits
            {'alloc':{'$':{'balance':'-1'}}}     | account 1: balance must be a whole number
            {'alloc':{'$':{'balance':1e18}}}     | account 1: balance must be a whole number
            {'alloc':{'$':{},'0x$':{}}}          | listed twice
            {'balance':'1','key':'0x12'}         | --cache.preimages
            """)
    void aFaultyFileIsExplained(String file, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read(file.replace("$", A)))
                .withMessageContaining(message);
    }

    @Property(seed = "1", tries = 5_000)
    void damageIsNeverAnUnexplainedFailure(@ForAll @Size(max = 3) Map<Short, Byte> damage) {
        byte[] bytes = GENESIS.replace('\'', '"').getBytes(UTF_8);
        damage.forEach((place, value) -> bytes[Math.floorMod(place, bytes.length)] = value);

        Throwable thrown = catchThrowable(() -> read(bytes));

        assertThat(thrown == null || thrown instanceof IllegalArgumentException)
                .as("%s", thrown)
                .isTrue();
    }

    /** The sizes give empty buckets, lone accounts, and buckets whose keys share more than their first byte. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 40, 600, 20_000})
    void bucketsGiveTheRootOfOneTrieAndEachAccountOnceInAnyOrder(int count) throws IOException {
        TrieRoot whole = new TrieRoot();
        List<Account> accounts = new ArrayList<>();
        List<String> lines = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Account account = new Account(new Address(count, 0, i), Amount.of(1L << (i % 63)), i);
            Hash code = i % 3 == 0 ? new Hash(0, 0, 0, i) : Entry.NO_CODE;
            accounts.add(account);
            whole.put(Keccak.hash(account.address().toBytes()), new Entry(account, Entry.NO_STORAGE, code).encoded());
            lines.add("{\"address\":\"%s\",\"balance\":\"%s\",\"nonce\":%d,\"codeHash\":\"%s\"}"
                    .formatted(account.address(), account.balance(), i, code));
        }

        try (SortedState state = sorted(String.join("\n", lines).getBytes(UTF_8));
                SortedState reversed =
                        sorted(String.join("\n", lines.reversed()).getBytes(UTF_8))) {
            assertThat(state.root()).isEqualTo(whole.hash());
            List<Account> inParts = new ArrayList<>();
            for (int part = 0; part < 7; part++) {
                assertThat(Set.copyOf(state.part(part, 7))).isEqualTo(Set.copyOf(reversed.part(part, 7)));
                inParts.addAll(state.part(part, 7));
            }
            inParts.sort(Comparator.comparing(Account::address));
            assertThat(inParts).isEqualTo(accounts);
        }
    }

    private record State(List<Account> accounts, Hash root) {}

    private static State read(String json) {
        return read(json.replace('\'', '"').getBytes(UTF_8));
    }

    private static State read(byte[] file) {
        try (SortedState state = sorted(file)) {
            return new State(state.part(0, 1), state.root());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SortedState sorted(byte[] file) throws IOException {
        return SortedState.read(new ByteArrayInputStream(file));
    }
}
