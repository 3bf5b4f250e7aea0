package tipfleet.serving.api;

import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.serving.query.AccountRead;
import tipfleet.serving.query.StateAsOf;

/** One account. */
record AccountRoute(AccountRead read) implements Route.Rest<StateAsOf<Account>> {
    static Route parse(RestTarget target) {
        Address address = target.address();
        return PastStateRoute.of(
                target.parameters("height"), block -> new AccountRoute(new AccountRead(address, block)));
    }

    @Override
    public void render(StateAsOf<Account> found, JsonOut json) {
        RestObjects.openAccount(found.state(), json).raw("}");
    }
}
