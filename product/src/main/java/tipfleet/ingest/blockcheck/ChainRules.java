package tipfleet.ingest.blockcheck;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.SetupException;

/**
 * The families of chains whose every change of a balance the follower can explain. Other chains credit accounts
 * outside transactions, as Gnosis and Polygon do for their bridges. No trace shows that, and only {@code StateProofs} do.
 */
public enum ChainRules {
    /** Mainnet, Sepolia, Holesky, Hoodi, and the ids of development nodes. */
    ETHEREUM(1L, 11_155_111L, 17_000L, 560_048L, 1_337L, 31_337L),
    /** OP Mainnet, Base, Unichain, World Chain, Ink, Zora, and the Sepolia networks of the first two. */
    OP_STACK(10L, 8_453L, 130L, 480L, 57_073L, 7_777_777L, 11_155_420L, 84_532L);

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<Long> chainIds;

    ChainRules(Long... chainIds) {
        this.chainIds = Set.of(chainIds);
    }

    public static Optional<ChainRules> of(long chainId) {
        return Set.of(values()).stream()
                .filter(rules -> rules.chainIds.contains(chainId))
                .findFirst();
    }

    public static ChainRules choose(@Nullable ChainRules given, long chainId) {
        return Optional.ofNullable(given)
                .or(() -> of(chainId))
                .orElseThrow(() -> new SetupException("the rules of chain " + chainId + " are unknown, and a"
                        + " balance that it changes outside any transaction cannot be found. If it changes"
                        + " balances only as Ethereum or the OP Stack does, give --rules ethereum or op-stack"));
    }

    boolean allows(TransactionType type) {
        return type != (this == ETHEREUM ? TransactionType.DEPOSIT : TransactionType.BLOB);
    }

    /** As an option spells it. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
