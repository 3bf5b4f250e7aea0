package tipfleet.ingest.reader;

import tipfleet.ingest.blockcheck.ChainRules;

/** How the follower learns that a block changed no account but those that it names. */
public enum StateCheck {
    /** By {@link StateProofs}. */
    PROOFS,
    /** By {@link AnvilEdits}, which publishes what no block explains, where {@link StateProofs} would stop. */
    ANVIL,
    /** The same, but for an edit that arrives while a block is mined, which takes a proof of every account named. */
    ANVIL_TRUSTED,
    /** It takes the traces and the chain's rules for whole. */
    NONE;

    /** An operator's trust counts only where the rules are known, since other chains do credit accounts unseen. */
    public static StateCheck of(long chainId, boolean anvil, boolean trustTraces) {
        if (anvil) {
            return trustTraces ? ANVIL_TRUSTED : ANVIL;
        }
        return trustTraces && ChainRules.of(chainId).isPresent() ? NONE : PROOFS;
    }
}
