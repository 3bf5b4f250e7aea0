package tipfleet.ingest.trie;

import java.io.InputStream;
import java.math.BigInteger;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.bouncycastle.util.BigIntegers;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Nonces;
import tipfleet.storage.ethereum.Keccak;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads every account of a chain at one block, one at a time: from a genesis file ({@code alloc}), a dump by geth or
 * anvil ({@code accounts}), or geth's dump of one account to a line.
 */
public final class StateFile {
    private static final Pattern NUMBER = Pattern.compile("0[xX]\\p{XDigit}{0,64}|\\d{1,78}");
    private static final Pattern WORD = Pattern.compile("\\p{XDigit}{0,64}");
    private static final JsonMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    // The names are addresses, and no two are alike.
                    .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** An account as the state trie has it. */
    public record Entry(Account account, Hash storageRoot, Hash codeHash) {
        static final Hash NO_STORAGE = new TrieRoot().hash();
        static final Hash NO_CODE = Hash.of(Keccak.hash(new byte[0]));

        boolean isPlain() {
            return storageRoot.equals(NO_STORAGE) && codeHash.equals(NO_CODE);
        }

        byte[] encoded() {
            return Rlp.list(
                    Rlp.number(Nonces.toBigInteger(account.nonce())),
                    Rlp.number(account.balance().toBigInteger()),
                    Rlp.bytes(storageRoot.toBytes()),
                    Rlp.bytes(codeHash.toBytes()));
        }
    }

    private final JsonParser parser;
    private final Consumer<Entry> accounts;
    private long count;

    private StateFile(JsonParser parser, Consumer<Entry> accounts) {
        this.parser = parser;
        this.accounts = accounts;
    }

    /** Throws {@link IllegalArgumentException} with what is wrong in the file. */
    public static void read(InputStream in, Consumer<Entry> accounts) {
        try (JsonParser parser = JSON.createParser(in)) {
            StateFile file = new StateFile(parser, accounts);
            while (parser.nextToken() != null) {
                ObjectNode top = file.readObject();
                if (top.has("balance")) {
                    file.add(top.path("address").stringValue(""), top);
                }
            }
        } catch (JacksonException e) {
            throw new IllegalArgumentException("it is not valid JSON: " + e.getOriginalMessage(), e);
        }
    }

    /** Returns its members, less those that may be huge: accounts, anvil's blocks, and storage whose root is given. */
    private ObjectNode readObject() {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new IllegalArgumentException("expected a JSON object");
        }
        ObjectNode members = JSON.createObjectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            JsonToken first = parser.nextToken();
            if (first == JsonToken.START_OBJECT && (name.equals("alloc") || name.equals("accounts"))) {
                for (String address = parser.nextName(); address != null; address = parser.nextName()) {
                    parser.nextToken();
                    add(address, readObject());
                }
            } else if (first == JsonToken.START_ARRAY || (name.equals("storage") && members.has("root"))) {
                parser.skipChildren();
            } else if (first == JsonToken.VALUE_STRING) {
                members.put(name, parser.getString());
            } else {
                members.set(name, JSON.readTree(parser));
            }
        }
        return members;
    }

    private void add(String address, JsonNode json) {
        count++;
        if (address.isEmpty() || address.startsWith("pre(")) {
            throw new IllegalArgumentException(
                    "account " + count + " has no address; geth needs --cache.preimages to dump them");
        }
        Entry entry;
        try {
            entry = new Entry(
                    new Account(
                            Address.parse(prefixed(address)),
                            Amount.of(number(json, "balance")),
                            Nonces.of(number(json, "nonce"))),
                    json.has("root") ? Hash.of(bytes(json, "root")) : storageRoot(json.path("storage")),
                    json.has("codeHash") ? Hash.of(bytes(json, "codeHash")) : codeHash(bytes(json, "code")));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("account " + count + ": " + e.getMessage(), e);
        }
        accounts.accept(entry);
    }

    private static Hash codeHash(byte[] code) {
        return code.length == 0 ? Entry.NO_CODE : Hash.of(Keccak.hash(code));
    }

    private static Hash storageRoot(JsonNode storage) {
        if (storage.isEmpty()) {
            return Entry.NO_STORAGE;
        }
        TrieRoot trie = new TrieRoot();
        for (Map.Entry<String, JsonNode> slot : storage.properties()) {
            BigInteger value = word(slot.getValue().stringValue("?"));
            if (value.signum() != 0) {
                trie.put(
                        Keccak.hash(BigIntegers.asUnsignedByteArray(Hash.BYTES, word(slot.getKey()))),
                        Rlp.number(value));
            }
        }
        return trie.hash();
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
