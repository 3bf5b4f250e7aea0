package tipfleet.lab.chaos;

import java.time.Duration;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.synthetic.LedgerSettings;

/**
 * One fault run.
 *
 * @param fleet its folder also gets the record and the timeline
 * @param length no episode begins later than this
 * @param rate requests a second
 * @param exports how many abandoned tips to export at the end
 */
public record ChaosSettings(
        FleetSettings fleet,
        LedgerSettings ledger,
        FaultSchedule schedule,
        Duration length,
        double rate,
        int exports) {}
