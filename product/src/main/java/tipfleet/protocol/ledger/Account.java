package tipfleet.protocol.ledger;

/** An account's state after some block. Its nonce is {@linkplain Nonces unsigned}. */
public record Account(Address address, Amount balance, long nonce) {
    /** The state of an account that no block has changed. */
    public static Account unknown(Address address) {
        return new Account(address, Amount.ZERO, 0);
    }
}
