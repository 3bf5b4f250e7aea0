package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.TermTable.Group;
import tipfleet.storage.ethereum.Topics;

/**
 * The exact index of one block's logs and transfers. It ends a block file of format 3, and is made by parsing for an older one. Like a
 * {@link BlockIndex}, it keeps its directories in memory and reads one page for a key that the block has. Any thread may use it.
 *
 * <pre>
 * contracts (20 each) | table of addresses | table of other topics | table of derived parties | footer
 * footer = 1 if the block has an ethereum member, else 0 (1) | the positions of the contracts and of the tables' directories (4 each)
 * </pre>
 *
 * A topic that is an address shares its entry with that account or contract. Derived parties are rare and every history asks for them, so
 * they have a filter of their own.
 */
public final class BlockEvents {
    static final int FOOTER_BYTES = FrameReader.OVERHEAD + 1 + 4 * Integer.BYTES;

    /** Reading so many transactions costs about what a common term's list does. */
    private static final int FEW_TRANSACTIONS = 16;

    /** Is shown one term at a time, and may pause or stop the walk. */
    @FunctionalInterface
    public interface Visitor<K, V> {
        void visit(K key, V value) throws IOException;
    }

    /**
     * A token that an account sends or receives.
     *
     * @param number counts all accounts' holdings in the block, from 1 and in order of their first transfers
     */
    public record Held(int number, Address asset) {}

    private final boolean hasMembers;
    private final ByteBuffer contracts;
    private final TermTable addresses;
    private final TermTable words;
    private final TermTable derived;
    private final long sizeBytes;

    /** Reads what ends at that position, and keeps the directories in buffers from {@code memory}. */
    BlockEvents(FrameReader frames, long end, IntFunction<ByteBuffer> memory) throws IOException {
        ByteBuffer footer = frames.read((int) end - FOOTER_BYTES, FOOTER_BYTES);
        hasMembers = footer.get() != 0;
        int start = footer.getInt();
        sizeBytes = end - start;
        ByteBuffer checked = frames.read(start, TableWriter.PAGE_BYTES);
        contracts = memory.apply(checked.remaining()).put(checked);
        addresses = new TermTable(frames, footer.getInt(), Address.BYTES, memory);
        words = new TermTable(frames, footer.getInt(), Hash.BYTES, memory);
        derived = new TermTable(frames, footer.getInt(), Address.BYTES, memory);
    }

    /** Whether the block has an {@code ethereum} member, without which those of its transactions do not count. */
    public boolean hasMembers() {
        return hasMembers;
    }

    /** What it takes in a file. */
    public int sizeBytes() {
        return (int) sizeBytes;
    }

    /** The indexes of the transactions that are filed under any of the keys. */
    public BitSet transactions(Collection<EventKey> keys) throws IOException {
        BitSet found = new BitSet();
        for (EventKey key : keys) {
            for (Group group : tableOf(key.term()).groups(key.term())) {
                if (key.finds(group.role())
                        && (key.contract() == null || key.contract().equals(contract(group)))) {
                    group.forEachIndex(found::set);
                }
            }
        }
        return found;
    }

    /**
     * The same for one key, but it may give a few more. An indexer pairs one event's name with a thousand contracts, and this spares
     * it a reading of that name's long list for each of them.
     */
    public BitSet candidates(EventKey key) throws IOException {
        Address contract = key.contract();
        if (contract != null && !addresses.mayHave(Topics.of(contract))) {
            return new BitSet(0);
        } else if (contract != null && tableOf(key.term()).isCommon(key.term())) {
            BitSet ofContract = transactions(
                    List.of(key.isTopic() ? EventKey.logs(contract) : EventKey.transfersOfAsset(contract)));
            if (ofContract.cardinality() <= FEW_TRANSACTIONS) {
                return ofContract;
            }
        }
        return transactions(List.of(key));
    }

    /** The indexes of the transactions that have the account as a {@linkplain TransferRules#derivedParties derived party}. */
    public BitSet derivedMentions(Address account) throws IOException {
        BitSet found = new BitSet(0);
        derived.groups(Topics.of(account)).forEach(group -> group.forEachIndex(found::set));
        return found;
    }

    /** The tokens that the account sends or receives, by their numbers. */
    public List<Held> holdings(Address account) throws IOException {
        return holdings(addresses.groups(Topics.of(account)));
    }

    /** Shows each key of a {@linkplain EventKey#isBareTopic bare topic}, or else each other key, with what gives its transactions' rising indexes. */
    public void forEachKey(boolean bareTopics, Visitor<EventKey, Supplier<int[]>> visitor) throws IOException {
        addresses.forEach((term, groups) -> showKeys(term, groups, bareTopics, visitor));
        words.forEach((term, groups) -> showKeys(term, groups, bareTopics, visitor));
    }

    /** Shows each derived party, with the rising indexes of its transactions. */
    public void forEachDerivedParty(Visitor<Address, int[]> visitor) throws IOException {
        derived.forEach((term, groups) ->
                visitor.visit(Objects.requireNonNull(Topics.address(term)), indexes(groups, _ -> true)));
    }

    /** Shows each account that has {@link #holdings}. */
    public void forEachHolder(Visitor<Address, List<Held>> visitor) throws IOException {
        addresses.forEach((term, groups) -> {
            List<Held> held = holdings(groups);
            if (!held.isEmpty()) {
                visitor.visit(Objects.requireNonNull(Topics.address(term)), held);
            }
        });
    }

    /** Several groups may give one key. Those of one contract are neighbours, so a set of kinds tells which keys have been shown. */
    private void showKeys(Hash term, List<Group> groups, boolean bareTopics, Visitor<EventKey, Supplier<int[]>> visitor)
            throws IOException {
        int shownOfAny = 0;
        for (int from = 0, to = 0; from < groups.size(); from = to) {
            int roles = 0;
            for (;
                    to < groups.size()
                            && groups.get(to).contract() == groups.get(from).contract();
                    to++) {
                roles |= groups.get(to).role().bit();
            }
            int ofAny = EventKey.kinds(roles, false)
                    & ~shownOfAny
                    & (bareTopics ? EventKey.TOPIC_KINDS : ~EventKey.TOPIC_KINDS);
            shownOfAny |= ofAny;
            show(EventKey.ofKinds(ofAny, term, null), groups, visitor);
            if (!bareTopics && groups.get(from).contract() != 0) {
                show(
                        EventKey.ofKinds(EventKey.kinds(roles, true), term, contract(groups.get(from))),
                        groups.subList(from, to),
                        visitor);
            }
        }
    }

    private static void show(List<EventKey> keys, List<Group> groups, Visitor<EventKey, Supplier<int[]>> visitor)
            throws IOException {
        for (EventKey key : keys) {
            visitor.visit(key, () -> indexes(groups, key::finds));
        }
    }

    private List<Held> holdings(List<Group> groups) {
        List<Held> held = new ArrayList<>();
        for (Group group : groups) {
            if (group.role() == TermRole.HOLDER) {
                group.forEachIndex(number -> held.add(new Held(number, Objects.requireNonNull(contract(group)))));
            }
        }
        held.sort(Comparator.comparingInt(Held::number));
        return held;
    }

    /** An index that is in several groups comes once for each. */
    private static int[] indexes(List<Group> groups, Predicate<TermRole> wanted) {
        IntStream.Builder all = IntStream.builder();
        for (Group group : groups) {
            if (wanted.test(group.role())) {
                group.forEachIndex(all);
            }
        }
        int[] indexes = all.build().toArray();
        Arrays.sort(indexes);
        return indexes;
    }

    private TermTable tableOf(Hash term) {
        return Topics.address(term) == null ? words : addresses;
    }

    private @Nullable Address contract(Group group) {
        return group.contract() == 0
                ? null
                : Address.read(contracts.slice((group.contract() - 1) * Address.BYTES, Address.BYTES));
    }
}
