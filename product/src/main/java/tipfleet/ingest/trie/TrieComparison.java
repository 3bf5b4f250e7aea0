package tipfleet.ingest.trie;

import static java.util.stream.Collectors.groupingBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Keccak;

/**
 * Compares two state tries, given the nodes on some accounts' paths in both. Wherever those paths leave a subtree aside,
 * its hash must be the same on both sides, or else another account has changed.
 *
 * <pre>
 *     before        after       Only a's path is known. x is the same, so nothing under it has changed.
 *     / | \         / | \       y is not, so some account has changed that nobody named.
 *    a  x  y      a'  x  y'
 * </pre>
 */
public final class TrieComparison {
    private static final HexFormat HEX = HexFormat.of();
    private static final int NIBBLES = 2 * Hash.BYTES;
    private static final int CHILDREN = 16;
    private static final Hash EMPTY = new TrieRoot().hash();

    /**
     * How the two tries differ.
     *
     * @param changed those of the given accounts whose balance or nonce differs, as they are afterwards
     * @param unexplained how the hashed addresses begin under which something else differs
     * @param complete false if a node on some path was not given, which leaves the rest unknown
     */
    public record Outcome(List<Account> changed, List<String> unexplained, boolean complete) {}

    private record Key(Address address, String nibbles) {}

    private final Map<Hash, byte[]> nodes = new HashMap<>();
    private final List<Account> changed = new ArrayList<>();
    private final List<String> unexplained = new ArrayList<>();
    private boolean complete = true;

    private TrieComparison() {}

    /** A node counts only where a root leads to its hash, so the proofs need no other check. */
    public static Outcome of(Hash before, Hash after, Collection<Address> addresses, List<byte[]> proofNodes) {
        TrieComparison comparison = new TrieComparison();
        proofNodes.forEach(comparison::add);
        List<Key> keys = addresses.stream()
                .map(address -> new Key(address, HEX.formatHex(Keccak.hash(address.toBytes()))))
                .toList();
        comparison.compare(before, after, "", keys);
        return new Outcome(comparison.changed, comparison.unexplained, comparison.complete);
    }

    private void compare(Hash before, Hash after, String path, List<Key> keys) {
        if (before.equals(after)) {
            return;
        }
        if (keys.isEmpty()) {
            unexplained.add(path);
        } else if (!isKnown(before) || !isKnown(after)) {
            complete = false;
        } else if (path.length() == NIBBLES) {
            Address address = keys.getFirst().address();
            if (!account(address, before).equals(account(address, after))) {
                changed.add(account(address, after));
            }
        } else {
            Map<Character, List<Key>> byNibble =
                    keys.stream().collect(groupingBy(key -> key.nibbles().charAt(path.length())));
            List<Hash> older = children(before);
            List<Hash> newer = children(after);
            for (int i = 0; i < CHILDREN; i++) {
                char nibble = HEX.toLowHexDigit(i);
                compare(older.get(i), newer.get(i), path + nibble, byNibble.getOrDefault(nibble, List.of()));
            }
        }
    }

    /**
     * A leaf or an extension is taken as a branch with one child: itself, less its first nibble. That is what it becomes
     * when another account is put beside it. No node of a state trie is short enough to stand in place of its hash.
     */
    private List<Hash> children(Hash node) {
        List<byte[]> items = items(node);
        if (items.size() > 2) {
            return items.stream()
                    .map(child -> child.length == 0 ? EMPTY : Hash.of(child))
                    .toList();
        }
        List<Hash> children = new ArrayList<>(Collections.nCopies(CHILDREN, EMPTY));
        if (!items.isEmpty()) {
            // The first nibble has a bit for a leaf, and one for a path of odd length. An even one is padded.
            String packed = HEX.formatHex(items.getFirst());
            int flags = HexFormat.fromHexDigit(packed.charAt(0));
            int start = flags % 2 == 0 ? 2 : 1;
            String rest = packed.substring(start + 1);
            byte[] shorter = HEX.parseHex((flags ^ 1) + (rest.length() % 2 == 0 ? "0" : "") + rest);
            children.set(
                    HexFormat.fromHexDigit(packed.charAt(start)),
                    flags < 2 && rest.isEmpty()
                            ? Hash.of(items.getLast())
                            : add(Rlp.list(Rlp.bytes(shorter), Rlp.bytes(items.getLast()))));
        }
        return children;
    }

    private Account account(Address address, Hash leaf) {
        if (leaf.equals(EMPTY)) {
            return Account.unknown(address);
        }
        List<byte[]> fields = Rlp.items(items(leaf).getLast());
        return new Account(
                address, Amount.of(new BigInteger(1, fields.get(1))), new BigInteger(1, fields.get(0)).longValue());
    }

    private boolean isKnown(Hash node) {
        return node.equals(EMPTY) || nodes.containsKey(node);
    }

    private List<byte[]> items(Hash node) {
        byte[] encoded = nodes.get(node);
        return encoded == null ? List.of() : Rlp.items(encoded);
    }

    private Hash add(byte[] node) {
        Hash hash = Hash.of(Keccak.hash(node));
        nodes.put(hash, node);
        return hash;
    }
}
