package tipfleet.ingest.feed;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import tipfleet.ingest.publish.HeadReport;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.message.FromFeed;
import tipfleet.protocol.message.PublisherReport;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiException;

/** What publishers say of the head, and of themselves. A report takes no block, since nobody may be able to give one. */
final class HeadReports {
    private HeadReports() {}

    static void takeStatus(ApiCall call, Registrar registrar) throws IOException, InterruptedException {
        call.allowOnlyParameters();
        PublisherReport report = call.json(PublisherReport.class);
        if (report == null || report.name() == null || report.name().isBlank()) {
            throw ApiException.badRequest("the body needs name");
        } else if (Stream.of(report.name(), report.stalled())
                .anyMatch(text -> text != null && text.length() > PublisherReport.MAX_CHARACTERS)) {
            throw ApiException.badRequest(
                    "name, stalled: at most " + PublisherReport.MAX_CHARACTERS + " characters each");
        }
        registrar.awaitChain();
        registrar.publisherReported(report);
        call.respondJson(200, report);
    }

    static void take(ApiCall call, Registrar registrar) throws IOException, InterruptedException {
        call.allowOnlyParameters();
        HeadReport report = call.json(HeadReport.class);
        if (report == null || report.head() == null || report.lost() == null) {
            throw ApiException.badRequest("the body needs head and lost");
        }
        Chain chain = registrar.awaitChain();
        Registered head = chain.head();
        if (chain.rewind() != null) {
            throw PostRefusals.rewinding();
        } else if (head == null || !head.hash().equals(report.head())) {
            throw new ApiException(
                    409, "head_moved", report.head() + " is not the head; read /v1/ledger, and decide again");
        }
        PostTerms word = report.lost() ? PostTerms.leaving(head.hash()) : PostTerms.inPlaceOf(head.hash());
        FromFeed.Register post = new FromFeed.Register(head.block(), word, 0, chain.settledCount(), report.turn());
        if (registrar.register(List.of(post)).getFirst().verdict() == Verdict.HEAD_MOVED) {
            throw PostRefusals.turnOver();
        } else if (registrar.lastKnown().rewind() != null) {
            // The log takes no word during a rewind.
            throw PostRefusals.rewinding();
        }
        call.respondJson(200, report);
    }
}
