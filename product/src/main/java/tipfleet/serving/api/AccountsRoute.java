package tipfleet.serving.api;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.serving.query.AccountsRead;
import tipfleet.serving.query.StateAsOf;

/** Several accounts. */
record AccountsRoute(AccountsRead read) implements Route.Rest<StateAsOf<List<Account>>> {
    static Route parse(RestTarget target) {
        Parameters parameters = target.parameters("address", "height");
        List<String> texts = parameters.all("address");
        if (texts.isEmpty() || texts.size() > Parameters.MAX_ITEMS) {
            throw new IllegalArgumentException(
                    "address: expected 1 to " + Parameters.MAX_ITEMS + ", not " + texts.size());
        }
        List<Address> addresses = new ArrayList<>(texts.size());
        try {
            for (String text : texts) {
                addresses.add(Address.parse(text));
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("address " + (addresses.size() + 1) + ": " + e.getMessage(), e);
        }
        return PastStateRoute.of(parameters, block -> new AccountsRoute(new AccountsRead(addresses, block)));
    }

    @Override
    public void render(StateAsOf<List<Account>> found, JsonOut json) {
        RestObjects.items(
                found.state(),
                (account, out) -> RestObjects.openAccount(account, out).raw("}"),
                json);
        json.raw("}");
    }
}
