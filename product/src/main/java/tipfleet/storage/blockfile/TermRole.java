package tipfleet.storage.blockfile;

import tipfleet.storage.ethereum.TransferKind;

/** What a term is to a transaction. The order is part of the block file's format, which has room for 16. */
enum TermRole {
    /** The contract of a log. */
    CONTRACT,
    TOPIC_0,
    TOPIC_1,
    TOPIC_2,
    TOPIC_3,
    /** The token of a transfer. */
    ASSET,
    /** A sender or recipient of a transfer, by its {@link TransferKind.Family}. */
    COIN_PARTY,
    ERC20_PARTY,
    ERC721_PARTY,
    ERC1155_PARTY,
    /** See {@link TransferRules#derivedParties}. */
    DERIVED_PARTY,
    /**
     * An account that sends or receives a token. In place of a transaction's index, it has the number of that pair among all such pairs of
     * the block, from 1 and in order of their first transfers. Runs are cut with those numbers.
     */
    HOLDER;

    static final int BITS = 4;

    private static final TermRole[] ALL = values();

    @SuppressWarnings("EnumOrdinal") // The order is the format.
    final int number = ordinal();

    static TermRole of(int number) {
        return ALL[number];
    }

    static TermRole topic(int place) {
        return ALL[TOPIC_0.number + place];
    }

    static TermRole party(TransferKind.Family family) {
        return ALL[COIN_PARTY.number + family.number];
    }

    boolean isOfLog() {
        return number <= TOPIC_3.number;
    }

    /** Its place in a set of roles. */
    int bit() {
        return 1 << number;
    }
}
