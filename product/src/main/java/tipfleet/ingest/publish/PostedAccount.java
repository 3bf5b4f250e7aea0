package tipfleet.ingest.publish;

import java.math.BigInteger;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Nonces;

/** An account as a block's JSON has it. */
public record PostedAccount(String address, String balance, BigInteger nonce) {
    public static PostedAccount of(Account account) {
        return new PostedAccount(
                account.address().toString(), account.balance().toString(), Nonces.toBigInteger(account.nonce()));
    }

    Account toAccount() {
        return new Account(Address.parse(address), new Amount(balance), Nonces.of(nonce));
    }
}
