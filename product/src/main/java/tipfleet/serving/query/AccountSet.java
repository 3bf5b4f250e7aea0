package tipfleet.serving.query;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;

/**
 * The accounts whose payments are wanted. A front keeps one for each of its watchers, so they are packed.
 *
 * @param packed 20 bytes for each account, which is also how a link carries them. A single byte stands for every account
 */
public record AccountSet(Bytes packed) {
    public static final AccountSet NONE = new AccountSet(Bytes.EMPTY);
    public static final AccountSet EVERY = new AccountSet(Bytes.wrap(new byte[1]));

    /** The most that one stream watches, and so the most whose histories one turn reads. */
    public static final int MOST_WATCHED = 100;

    public static AccountSet of(Collection<Address> accounts) {
        ByteBuffer out = ByteBuffer.allocate(accounts.size() * Address.BYTES);
        accounts.forEach(account -> account.write(out));
        return new AccountSet(Bytes.wrap(out.array()));
    }

    /** An account that is in several of the sets is listed as often, since finding that out would cost a front more than a replica. */
    public static AccountSet union(List<AccountSet> sets) {
        ByteBuffer out =
                ByteBuffer.allocate(sets.stream().mapToInt(AccountSet::size).sum() * Address.BYTES);
        sets.forEach(set -> out.put(set.packed.array()));
        return new AccountSet(Bytes.wrap(out.array()));
    }

    public boolean isEvery() {
        return packed.length() == 1;
    }

    public int size() {
        return isEvery() ? Integer.MAX_VALUE : packed.length() / Address.BYTES;
    }

    /** Empty for {@link #EVERY}. */
    public List<Address> listed() {
        List<Address> accounts = new ArrayList<>(packed.length() / Address.BYTES);
        for (ByteBuffer in = ByteBuffer.wrap(packed.array()); in.remaining() >= Address.BYTES; ) {
            accounts.add(Address.read(in));
        }
        return accounts;
    }
}
