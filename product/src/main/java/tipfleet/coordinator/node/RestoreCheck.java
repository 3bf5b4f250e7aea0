package tipfleet.coordinator.node;

import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.control.AddressBook;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.Archive;

/**
 * Looks for coordinator nodes that a restore would leave running. Those give older answers for as long as they cannot read the
 * restored fleet's archive. A node counts as dead only if its host refuses the connection. Safe for any thread.
 */
final class RestoreCheck {
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);

    private enum Reply {
        ANSWERED,
        REFUSED,
        NONE
    }

    private final Archive archive;
    private final AddressBook book;
    private final String self;
    private final ApiClient api;

    RestoreCheck(Archive archive, AddressBook book, String self, ApiClient api) {
        this.archive = archive;
        this.book = book;
        this.self = self;
        this.api = api;
    }

    /** Each of the present nodes must answer or be dead, and each that only the newest record names must be dead. */
    void requireNoSurvivors() throws IOException, InterruptedException {
        Map<String, String> present = book.addresses();
        List<String> others = Stream.concat(present.values().stream(), recordedAddresses().stream())
                .filter(address -> !address.equals(present.get(self)))
                .distinct()
                .toList();
        List<Reply> replies = Parallel.mapAll(others, this::call);
        List<String> survivors = others.stream()
                .filter(address -> switch (replies.get(others.indexOf(address))) {
                    case ANSWERED -> !present.containsValue(address);
                    case REFUSED -> false;
                    case NONE -> true;
                })
                .toList();
        if (!survivors.isEmpty()) {
            throw new ApiException(
                    409,
                    AdminClient.MAY_BE_ALIVE,
                    "coordinator nodes may be alive at " + String.join(", ", survivors)
                            + ", and would go on giving older answers. If they are dead and will stay so, use --force."
                            + " If this is a clone with its own copy of the archive, use --clone");
        }
    }

    /** An empty node may not have learnt its fleet's id yet. */
    Archive marked() throws IOException {
        return archive.marker(ARCHIVE_TIMEOUT).map(archive::of).orElse(archive);
    }

    private Collection<String> recordedAddresses() throws IOException {
        return ArchiveRecords.newestSound(marked())
                .map(Checkpoint::addresses)
                .map(Map::values)
                .orElse(List.of());
    }

    private Reply call(String address) throws InterruptedException {
        try {
            var _ = api.get(api.uri(Endpoint.parse(address), "/health/live"), Object.class, NODE_TIMEOUT);
            return Reply.ANSWERED;
        } catch (ApiException e) {
            return Reply.ANSWERED;
        } catch (IOException e) {
            // A connection that times out fails with that class too.
            return Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                            .anyMatch(cause -> cause instanceof ConnectException
                                    && String.valueOf(cause.getMessage()).contains("refused"))
                    ? Reply.REFUSED
                    : Reply.NONE;
        }
    }
}
