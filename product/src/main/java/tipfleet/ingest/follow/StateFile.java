package tipfleet.ingest.follow;

import java.io.InputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.bouncycastle.util.BigIntegers;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.storage.ethereum.Keccak;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Every account of a chain at one block: a genesis file ({@code alloc}), a dump by geth or anvil ({@code accounts}),
 * or geth's dump of one account to a line.
 *
 * @param root the state root that these accounts give; if it is a block's, none is missing or wrong
 */
record StateFile(List<Account> accounts, Hash root) {
    /** They all travel in the first block, which must stay well inside the feed's limit on a request. */
    static final int MAX_ACCOUNTS = 1_000_000;

    private static final Pattern NUMBER = Pattern.compile("0[xX]\\p{XDigit}{0,64}|\\d{1,78}");
    private static final Pattern WORD = Pattern.compile("\\p{XDigit}{0,64}");
    private static final JsonMapper JSON = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** @throws IllegalArgumentException with what is wrong in the file */
    static StateFile read(InputStream in) {
        Collector collector = new Collector();
        try (JsonParser parser = JSON.createParser(in)) {
            while (parser.nextToken() != null) {
                readObject(parser, collector);
            }
        } catch (JacksonException e) {
            throw new IllegalArgumentException("it is not valid JSON: " + e.getOriginalMessage(), e);
        }
        return new StateFile(collector.accounts, collector.trie.hash());
    }

    /** Streams the accounts, so that only one account's code and storage is in memory at a time. */
    private static void readObject(JsonParser parser, Collector collector) {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new IllegalArgumentException("expected a JSON object");
        }
        ObjectNode rest = JSON.createObjectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            if (parser.nextToken() == JsonToken.START_OBJECT && (name.equals("alloc") || name.equals("accounts"))) {
                for (String address = parser.nextName(); address != null; address = parser.nextName()) {
                    parser.nextToken();
                    collector.add(address, parser.readValueAsTree());
                }
            } else {
                rest.set(name, JSON.readTree(parser));
            }
        }
        if (rest.has("balance")) {
            collector.add(rest.path("address").stringValue(""), rest);
        }
    }

    private static final class Collector {
        final List<Account> accounts = new ArrayList<>();
        final TrieRoot trie = new TrieRoot();

        void add(String address, JsonNode json) {
            if (accounts.size() == MAX_ACCOUNTS) {
                throw new IllegalArgumentException("it has over " + MAX_ACCOUNTS
                        + " accounts, more than one block can carry; start from an earlier block");
            }
            if (address.isEmpty() || address.startsWith("pre(")) {
                throw new IllegalArgumentException("account " + (accounts.size() + 1)
                        + " has no address; geth needs --cache.preimages to dump them");
            }
            try {
                accounts.add(account(Address.parse(prefixed(address)), json));
            } catch (IllegalArgumentException | ArithmeticException e) {
                throw new IllegalArgumentException("account " + (accounts.size() + 1) + ": " + e.getMessage(), e);
            }
        }

        private Account account(Address address, JsonNode json) {
            BigInteger balance = number(json, "balance");
            BigInteger nonce = number(json, "nonce");
            byte[] storageRoot = json.has("root") ? bytes(json, "root") : storageRoot(json.path("storage"));
            byte[] codeHash = json.has("codeHash") ? bytes(json, "codeHash") : Keccak.hash(bytes(json, "code"));
            trie.put(
                    Keccak.hash(address.toBytes()),
                    Rlp.list(Rlp.number(nonce), Rlp.number(balance), Rlp.bytes(storageRoot), Rlp.bytes(codeHash)));
            return new Account(address, Amount.of(balance), nonce.longValueExact());
        }
    }

    private static byte[] storageRoot(JsonNode storage) {
        TrieRoot trie = new TrieRoot();
        for (Map.Entry<String, JsonNode> slot : storage.properties()) {
            BigInteger value = word(slot.getValue().stringValue("?"));
            if (value.signum() != 0) {
                trie.put(
                        Keccak.hash(BigIntegers.asUnsignedByteArray(Hash.BYTES, word(slot.getKey()))),
                        Rlp.number(value));
            }
        }
        return trie.hash().toBytes();
    }

    private static BigInteger word(String text) {
        String digits = prefixed(text).substring(2);
        if (!WORD.matcher(digits).matches()) {
            throw new IllegalArgumentException("storage must be words of up to 64 hex digits");
        }
        return new BigInteger("0" + digits, 16);
    }

    /** These files write numbers in hex, in decimal and as JSON numbers, and leave out zeros. */
    private static BigInteger number(JsonNode account, String name) {
        JsonNode value = account.path(name);
        String text =
                !account.hasNonNull(name) ? "0" : value.isIntegralNumber() ? value.toString() : value.stringValue("");
        if (!NUMBER.matcher(text).matches()) {
            throw new IllegalArgumentException(name + " must be a whole number, in decimal or in hex with 0x");
        }
        return hasPrefix(text) ? word(text) : new BigInteger(text);
    }

    private static byte[] bytes(JsonNode account, String name) {
        return Hex.parse(prefixed(account.path(name).stringValue("")));
    }

    private static String prefixed(String hex) {
        return hasPrefix(hex) ? hex : "0x" + hex;
    }

    private static boolean hasPrefix(String text) {
        return text.regionMatches(true, 0, "0x", 0, 2);
    }
}
