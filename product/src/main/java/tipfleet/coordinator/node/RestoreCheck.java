package tipfleet.coordinator.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.Archive;

/** What a restore needs the operator's word for, and what that word must not contradict. Safe for any thread. */
final class RestoreCheck {
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(5);

    /** Five seconds, since nodes that have just been started may not have linked yet. */
    private static final int LOOKS_FOR_PEERS = 50;

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);

    private final Archive archive;
    private final AddressBook book;
    private final Supplier<Set<String>> heardSeats;

    /** @param heardSeats this node's own, and those whose nodes it has heard lately */
    RestoreCheck(Archive archive, AddressBook book, Supplier<Set<String>> heardSeats) {
        this.archive = archive;
        this.book = book;
        this.heardSeats = heardSeats;
    }

    /**
     * Nodes that a restore leaves running give older answers for as long as they cannot read the restored fleet's archive. A call cannot show that
     * a node is dead: a firewall refuses connections as an idle host does. So each address must have a node that takes part, or be a free port of this host.
     */
    void requireNoSurvivors() throws IOException, InterruptedException {
        Optional<Checkpoint> record = ArchiveRecords.newestSound(marked());
        Map<String, String> recorded = record.isPresent() ? record.get().addresses() : Map.of();
        if (recorded == null) {
            throw mayBeAlive("addresses that the archive does not name, since its record is from before 0.7.0");
        }
        // On a quiet ledger, no record follows a move.
        List<String> archived = Stream.concat(recorded.values().stream(), ArchivedMoves.addressesIn(marked()).stream())
                .toList();
        List<String> survivors = unaccounted(archived);
        for (int look = 0;
                survivors.stream().anyMatch(book.addresses()::containsValue) && look < LOOKS_FOR_PEERS;
                look++) {
            Thread.sleep(LOOK_INTERVAL);
            survivors = unaccounted(archived);
        }
        if (!survivors.isEmpty()) {
            throw mayBeAlive(String.join(", ", survivors));
        }
    }

    /** A clone on the fleet's own archive would end that fleet, and take the place of its tips. */
    void requireUnusedBackup() throws IOException {
        if (!SpareRecord.isOfNewestRecord(marked())) {
            throw new ApiException(
                    409,
                    "archive_may_be_live",
                    "this archive may be a running fleet's: it is no backup, or a fleet has run on it since. Give the clone"
                            + " a new copy from `tipfleet backup`");
        }
    }

    /** An empty node may not have learnt its fleet's id yet. */
    Archive marked() throws IOException {
        return archive.marker(ARCHIVE_TIMEOUT).map(archive::of).orElse(archive);
    }

    private List<String> unaccounted(List<String> archived) {
        Map<String, String> present = book.addresses();
        List<String> heard = heardSeats.get().stream().map(present::get).toList();
        return Stream.concat(present.values().stream(), archived.stream())
                .filter(address -> !heard.contains(address))
                .distinct()
                .filter(address -> !isFreeHere(Endpoint.parse(address)))
                .toList();
    }

    /** A socket that never listens cannot keep a node that is just starting from its port. */
    private static boolean isFreeHere(Endpoint address) {
        try (Socket socket = new Socket()) {
            socket.setReuseAddress(true);
            InetAddress[] hosts = InetAddress.getAllByName(address.host());
            for (InetAddress host : hosts) {
                // Some hosts may bind any address.
                if (!host.isLoopbackAddress() && NetworkInterface.getByInetAddress(host) == null) {
                    return false;
                }
            }
            socket.bind(new InetSocketAddress(hosts[0], address.port()));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static ApiException mayBeAlive(String where) {
        return new ApiException(
                409,
                "nodes_may_be_alive",
                "coordinator nodes may be alive at " + where
                        + ", and would go on giving older answers. If they are only starting, run this again. If they are dead and will stay so, use --force."
                        + " If this is a clone with its own copy of the archive, use --clone");
    }
}
