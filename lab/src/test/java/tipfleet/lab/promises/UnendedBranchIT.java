package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.protocol.chain.FeatureLevel;

/** A fork whose publisher falls silent before it has outgrown the head, on real processes. */
class UnendedBranchIT {
    private final HandLedger ledger = new HandLedger();

    @Test
    void silenceServesNoPartOfAForkAndEndsInARefusalThatNamesItsNewestBlock(@TempDir Path folder) throws Exception {
        try (var fleet =
                new UpFleet(folder.resolve("fleet"), "--ledger", "none", "--replicas", 1, "--coordinators", 1)) {
            Block shared = ledger.first(7);
            fleet.publishAndAwaitTip(shared);
            Block old = fleet.publishBranch(ledger, shared, 3);
            fleet.awaitView(fleet.leader(), view -> view.path("featureLevel").asInt() == FeatureLevel.SUPPORTED);
            Block rival = ledger.after(shared);
            assertThat(fleet.offer("", rival).at("/hint")).contains("head=true");

            Http refusal = UpFleet.eventually(
                    () -> Http.get(fleet.url("replica-0").resolve("/v1/tip")),
                    reply -> reply.status() == 200
                            ? !reply.at("/block/hash").equals(old.hash())
                            : reply.at("/error/code").equals("ledger_lost"));
            assertThat(refusal.text()).contains("ledger_lost", rival.hash(), "head=true");

            Block end = ledger.after(rival);
            fleet.publish(end);
            for (String front : List.of("replica-0", "gateway-0")) {
                UpFleet.eventually(
                        () -> Http.get(fleet.url(front).resolve("/v1/tip")).text(),
                        text -> text.contains("ledger_lost") && text.contains(end.hash()));
            }

            fleet.offer("?head=true", end);
            assertThat(fleet.query("gateway-0", "/v1/tip").at("/block/hash")).isEqualTo(end.hash());
        }
    }
}
