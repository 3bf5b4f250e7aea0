package tipfleet.coordinator.raft;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import tipfleet.protocol.StartNumbers;

/**
 * The processes behind a claim. If one name has two, both sides of a partition may have a majority, and each would end the other's
 * generations. The side with the older process gives way, but only once the later one has shown that it is alive:
 *
 * <pre>
 *   claim 2   B, C'
 *   claim 3   A, C     contests C', which may be an old host that has booted and vanished
 *   claim 4   B, C'    so C' runs, and A and C claim no more
 * </pre>
 *
 * @param members the start numbers of those that had stopped for it
 * @param contested for each name, the last process that an older one has outbid
 * @param restores those of its members. Sides that differ in them are told apart by the record, and never by their start numbers
 */
public record Claimants(StartNumbers members, StartNumbers contested, List<Long> restores) {
    public static final Claimants NONE = new Claimants(StartNumbers.NONE, StartNumbers.NONE, List.of());

    /** Those of the claim that these members make next. */
    Claimants outbidBy(StartNumbers next, List<Long> theirRestores) {
        SortedMap<String, Long> noted = new TreeMap<>(contested.highest());
        laterThan(next).forEach(name -> noted.put(name, members.of(name)));
        return new Claimants(next, new StartNumbers(noted), theirRestores);
    }

    /** The name whose later process those members must give way to, if any. */
    Optional<String> prevailingOver(StartNumbers next, List<Long> theirRestores) {
        return laterThan(next).stream()
                .filter(name -> contested.of(name) == members.of(name) && restores.equals(theirRestores))
                .findFirst();
    }

    private List<String> laterThan(StartNumbers others) {
        return others.highest().keySet().stream()
                .filter(name -> members.of(name) > others.of(name))
                .toList();
    }
}
