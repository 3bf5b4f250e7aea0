package tipfleet.lab.check;

import java.util.List;
import java.util.Map;
import tipfleet.lab.record.Publication;
import tipfleet.lab.record.ReportedBlock;
import tipfleet.lab.record.Source;

/**
 * All that the verdicts need from the records of one process. Its size grows with blocks, replicas and time, not with
 * requests, and it is made without knowing the faults.
 *
 * @param compared how many answers were compared with the model
 * @param wrongAnswers P1's violations that one process can see alone
 * @param badRefusals responses that are neither answers nor well-formed refusals
 * @param slowFailures refusals and timeouts that were not prompt, one for each replica and second
 */
record Summary(
        Source source,
        List<Publication> publications,
        List<Sighting> sightings,
        List<ChainStep> chainSteps,
        List<AnswerRun> answerRuns,
        List<Slice> slices,
        Bodies bodies,
        long compared,
        Violations.Found wrongAnswers,
        Violations.Found badRefusals,
        Map<String, Long> refusalCodes,
        long slowestRefusal,
        List<Witness> slowFailures,
        int filesCutShort) {

    /** A tip as answers name it. */
    record Named(ReportedBlock block, long epoch) {
        @Override
        public String toString() {
            return block + " (epoch " + epoch + ")";
        }
    }

    /**
     * The two answers that decide P2 for one tip. If any answer from it finished before some request began, then the
     * first to finish did; and if any request for it began after some answer finished, then the last to begin did.
     */
    record Sighting(Named tip, Witness firstFinished, Witness lastStarted) {}

    /** Two reads in a row of one chain that named different tips. */
    record ChainStep(Named from, Named to, Witness second) {}

    /** What one query gave at one block. */
    record Body(ReportedBlock block, long query, long fingerprint, String replica) {}

    /** How many answers were compared with an earlier one here, and some to compare with other processes'. */
    record Bodies(long repeats, List<Body> sample) {}
}
