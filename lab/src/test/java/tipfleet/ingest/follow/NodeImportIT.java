package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.Installation;

@Tag("tools")
class NodeImportIT extends FollowerFixture {
    @Test
    void twoMachinesImportANodesPastAndTheFollowerGoesOnAcrossAFork() throws Exception {
        anvil = startAnvil(FIXED_GENESIS);
        anvil.mine(60, random);
        ScriptedServer node = running.add(new ScriptedServer(anvil::answer));

        Child upper = importFrom(node, "--from=31", "--share=2/2");
        importFrom(node, "--to=30", "--share=1/2").awaitExit(0);
        upper.awaitExit(0);
        startFleet(1);
        answers().awaitTip();
        answers().assertSameState("0x14");

        anvil.fork(5, 6, random);
        follow();
        answers().awaitTip();
        answers().assertSameState("latest");
    }

    @Test
    void aRepeatTracesOnlyWhatItLacksAndALaterStartNeedsTheState() throws Exception {
        anvil = startAnvil(FIXED_GENESIS);
        anvil.mine(10, random);
        Path state = Files.writeString(
                folder.resolve("state.json"), anvil.dumpState().toString());
        anvil.mine(30, random);
        AtomicInteger receipts = new AtomicInteger();
        ScriptedServer node = running.add(new ScriptedServer(Anvil.callingItselfGeth((method, params) -> {
            receipts.addAndGet(method.equals("eth_getBlockReceipts") ? 1 : 0);
            return anvil.answer(method, params);
        })));
        List<String> range = List.of("--from=10", "--state=" + state, "--accounts-per-block=10", "--jobs=1");
        String bad = Files.writeString(folder.resolve("more"), "no block").toString();
        assertThat(importFrom(node, "--from=10").awaitExit(2)).contains("Give --state");
        assertThat(importFrom(node, "--from=38", "--share=1/1").awaitExit(2)).contains("give that range --state");
        importFrom(node, range, bad, "--trust-traces").awaitExit(2);
        assertThat(receipts.getAndSet(0)).isGreaterThan(30);
        importFrom(node, range, bad).awaitExit(2);
        assertThat(receipts.getAndSet(0))
                .as("with other checks, it reads all again")
                .isGreaterThan(30);

        Child rest = importFrom(node, "--from=11", "--share=2/2");
        assertThat(importFrom(node, range, "--to=10", "--share=1/2").awaitExit(2))
                .contains("block 11 lacks its part of the starting state");
        rest.awaitExit(2);
        importFrom(node, range, bad).awaitExit(2);
        receipts.set(0);

        importFrom(node, range).awaitExit(0);

        assertThat(receipts).hasValueLessThan(3);
        startFleet(1);
        answers().awaitTip();
        answers().assertSameState("latest");
        assertThat(feed.ledger().stateFrom()).isGreaterThan(10);
    }

    private Child importFrom(ScriptedServer node, List<String> range, String... more) throws IOException {
        return importFrom(node, Stream.concat(range.stream(), Stream.of(more)).toArray(String[]::new));
    }

    private Child importFrom(ScriptedServer node, String... options) throws IOException {
        List<String> command = new ArrayList<>(Installation.command("tool", "import"));
        command.addAll(List.of("--archive=" + folder.resolve("fleet/archive"), "--rpc=" + node.url()));
        command.addAll(List.of(options));
        return running.add(Child.start(folder, new ProcessBuilder(command)));
    }
}
