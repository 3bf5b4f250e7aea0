package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.catalog.LogWitness.Testimony;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreSettings;
import tipfleet.storage.store.Stores;
import tipfleet.storage.store.Upkeep;

/** A replica has two rival blocks. The rest of the fleet served one, and has forgotten the other. */
class DroppedBlockTest {
    private final Resources open = new Resources();
    private final Network network = Network.loopback(Credentials.generate());
    private final RandomBlocks names = new RandomBlocks(1, 8, 100);
    private final Block first = names.block(10, Stores.ORIGIN, 5);

    private final List<Long> restarts = new CopyOnWriteArrayList<>();

    @TempDir
    Path data;

    private Archive archive;
    private BlockStore store;
    private BlockInfo served;
    private BlockInfo dropped;

    @BeforeEach
    void fill() throws IOException {
        store = open.add(Stores.open(data));
        archive = Archives.inFolder(data.resolve("archive"));
        served = Stores.add(store, first);
        dropped = Stores.add(store, names.block(10, Stores.ORIGIN, 5));
    }

    @AfterEach
    void stop() {
        open.close();
    }

    @Test
    void aDamagedFileIsGivenUpOnlyIfTheFleetHasDroppedItsBlock() throws IOException {
        for (BlockInfo block : new BlockInfo[] {served, dropped}) {
            Stores.flipBit(store.path(block.hash()), 500);
            store.suspect(block.hash());
        }
        GrowingChain chain = new GrowingChain(16);
        chain.offer(served);
        chain.serve(served);
        AtomicReference<Importer.Progress> progress = new AtomicReference<>(Importer.Progress.NONE);

        startImporter(progress).chainChanged(new StampedChain(1, chain.get()));
        await().atMost(Duration.ofMinutes(1)).until(() -> progress.get().damagedBlocks() == 1);

        assertThat(store.inventory().damaged()).containsExactly(served);
        assertThat(store.path(served.hash())).exists();
        assertThat(store.path(dropped.hash())).doesNotExist();
    }

    @Test
    void aReplicaThatSettledABlockWhichTheFleetHasLostStartsAgainWithoutItAndKeepsItsFiles() throws IOException {
        Stores.addAndSettle(store, first, false);
        GrowingChain anotherWay = new GrowingChain(1);
        anotherWay.offer(dropped);
        anotherWay.serve(anotherWay.add(dropped, 2));
        AtomicReference<Importer.Progress> progress = new AtomicReference<>(Importer.Progress.NONE);

        startImporter(progress).chainChanged(new StampedChain(1, anotherWay.get()));
        await().atMost(Duration.ofMinutes(1)).until(() -> progress.get().trouble() != null);

        assertThat(progress.get().trouble()).contains("history that the coordinator has lost");
        assertThat(restarts).containsExactly(0L);
        assertThat(progress.get().holdings()).isNull();
        assertThat(store.path(served.hash())).exists();
    }

    @Test
    void aDamagedTipIsNotReportedAsHeld() throws IOException {
        Stores.flipBit(store.path(served.hash()), 500);
        store.suspect(served.hash());
        GrowingChain chain = new GrowingChain(16);
        chain.offer(served);
        chain.serve(served);
        AtomicReference<Importer.Progress> progress = new AtomicReference<>(Importer.Progress.NONE);

        startImporter(progress).chainChanged(new StampedChain(1, chain.get()));
        await().atMost(Duration.ofMinutes(1)).until(() -> progress.get().chain().tip() != null);

        assertThat(progress.get().holdings().holdsTip(chain.get().tipOrder())).isFalse();
    }

    @Test
    void nothingIsHeldUntilTheSettledLogHasBeenReplayed() throws IOException {
        BlockInfo tip = Stores.add(store, names.child(first, 5));
        Stores.addAndSettle(store, first, false);
        store.close();
        store = open.add(BlockStore.open(data, Stores.TINY, Archives.inMemory(), PeerSearch.NONE, () -> {}));
        assertThat(store.inventory().recovering()).isTrue();
        GrowingChain chain = new GrowingChain(1);
        chain.offer(served);
        chain.offer(tip);
        chain.serve(tip);
        AtomicReference<Importer.Progress> progress = new AtomicReference<>(Importer.Progress.NONE);

        // Not started, so its merger replays nothing.
        importer(progress).chainChanged(new StampedChain(1, chain.get()));
        await().atMost(Duration.ofMinutes(1)).until(() -> progress.get().chain().tip() != null);

        assertThat(progress.get().holdings()).isNull();
    }

    @Test
    void aReplicaThatIsCatchingUpVouchesOnlyForSettledBlocks() throws Exception {
        Stores.addAndSettle(store, first, false);
        ApiServer server = open.add(ApiServer.bind(network, 0));
        PeerApi.addStoreRoutes(server, store, () -> true, () -> false);
        server.start();

        assertThat(ask(server, served)).isEqualTo(served);
        assertThatThrownBy(() -> ask(server, dropped))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo("catching_up"));
    }

    @Test
    void aReplicaVouchesForNoUnsettledFileAndDeniesABlockOnlyIfItHasEnoughOfTheLog() throws Exception {
        ApiServer server = open.add(ApiServer.bind(network, 0));
        PeerApi.addStoreRoutes(server, store, () -> true, () -> true);
        server.start();
        String beyondItsLog = "/v1/stored/" + dropped.hash() + "?settled=1";

        assertThatThrownBy(() -> ask(server, dropped)).hasMessageContaining("no such block has settled");
        try (ApiClient api = network.apiClient()) {
            assertThatThrownBy(() ->
                            api.get(api.uri(server.endpoint(), beyondItsLog), BlockInfo.class, Duration.ofMinutes(1)))
                    .hasMessageContaining("lacks part of the history");
        }
    }

    @Test
    void aReplicaThatIsNotProvedGivesPeersNothingOfItsLog() throws Exception {
        Stores.addAndSettle(store, first, false);
        ApiServer server = open.add(ApiServer.bind(network, 0));
        PeerApi.addStoreRoutes(server, store, () -> false, () -> false);
        server.start();

        assertThatThrownBy(() -> ask(server, served)).isInstanceOf(ApiException.class);
        try (ApiClient api = network.apiClient()) {
            Peer peer = new Peer("replica", server.endpoint(), server.endpoint());
            assertThatThrownBy(() -> PeerApi.settled(api, peer, 0, 0, Duration.ofMinutes(1)))
                    .isInstanceOf(ApiException.class);
        }
    }

    @Test
    void aReplicaWithNoPeerProvesItsFolderByThePagesThatAnotherHasUploaded() throws IOException {
        GrowingChain chain = new GrowingChain(1);
        Block block = first;
        for (int i = 0; i < 140; i++, block = names.child(block, 0)) {
            BlockInfo info = Stores.add(store, block);
            chain.offer(info);
            chain.serve(info);
            if (i > 0) {
                store.settle(chain.get().recentSettled().getLast());
            }
        }
        store.upkeep().follow(chain.get(), () -> true, LogWitness.NONE);
        Upkeep.Task uploader = store.upkeep().tasks().stream()
                .filter(task -> task.name().equals("pages"))
                .findFirst()
                .orElseThrow();
        assertThat(uploader.step()).isEqualTo(TaskStep.WORKED);
        assertThat(uploader.step()).isEqualTo(TaskStep.IDLE);
        AtomicReference<Importer.Progress> progress = new AtomicReference<>(Importer.Progress.NONE);
        Importer importer = startImporter(progress);

        importer.chainChanged(new StampedChain(1, chain.get()));
        await().atMost(Duration.ofMinutes(1)).until(() -> progress.get().chain().tip() != null);
        assertThat(progress.get().holdings()).isNull();
        importer.sourcesChanged(Sources.NONE);

        await().atMost(Duration.ofMinutes(1)).until(() -> progress.get().holdings() != null);
        assertThat(restarts).isEmpty();
    }

    @Test
    void aFolderIsGivenUpIfItsLogHashIsNotTheFleets() throws IOException {
        GrowingChain chain = new GrowingChain(1);
        Block block = first;
        for (int i = 0; i < 4; i++, block = names.child(block, 0)) {
            BlockInfo info = Stores.add(store, block);
            chain.offer(info);
            chain.serve(info);
        }
        Chain raised = chain.get().apply(new ChainEvent.LevelRaised(FeatureLevel.ONE));
        Importer importer = startImporter(new AtomicReference<>());
        importer.chainChanged(new StampedChain(1, raised));
        await().pollInSameThread().atMost(Duration.ofMinutes(1)).until(() -> {
            Stores.work(store);
            return store.inventory().sealedCount() == 3 && store.logHash() != null;
        });
        assertThat(restarts).isEmpty();

        importer.chainChanged(
                new StampedChain(1, raised.apply(new ChainEvent.LogHashed(new LogHash(3, Stores.ORIGIN)))));

        await().atMost(Duration.ofMinutes(1)).until(() -> !restarts.isEmpty());
    }

    @Test
    void aPeerConfirmsOnlyItsOwnFinalBlocksAndOneThatServesMustAnswer() throws IOException {
        Stores.addAndSettle(store, first, false);
        AtomicBoolean proved = new AtomicBoolean(true);
        ApiServer server = open.add(ApiServer.bind(network, 0));
        PeerApi.addStoreRoutes(server, store, proved::get, () -> true);
        server.start();
        List<Peer> peers = List.of(new Peer("replica", server.endpoint(), server.endpoint()));
        Settled entry = new Settled(0, served, false);
        BlockInfo otherContent = new BlockInfo(served.header(), served.sizeBytes(), Stores.ORIGIN);
        PeerWitness witness = new PeerWitness(network, Duration.ofMinutes(1));
        assertThatThrownBy(() -> witness.about(entry)).hasMessageContaining("no peers yet");

        witness.sourcesChanged(new Sources(peers, List.of()));
        assertThat(witness.about(entry)).isEqualTo(Testimony.CONFIRMS);
        assertThat(witness.about(new Settled(0, dropped, false))).isEqualTo(Testimony.DENIES);
        assertThat(witness.about(new Settled(0, otherContent, false))).isEqualTo(Testimony.DENIES);

        proved.set(false);
        assertThat(witness.about(entry)).isEqualTo(Testimony.CANNOT_SAY);
        witness.sourcesChanged(new Sources(List.of(), peers));
        assertThatThrownBy(() -> witness.about(entry)).hasMessageContaining("no serving replica");
    }

    /** The feeds list as missing what replicas report here, and publishers post only that again. */
    @Test
    void aSealedBlockOfWhichNoCopyIsLeftIsReportedAsLost() throws IOException {
        AtomicLong nanos = new AtomicLong();
        HistoryTiming timing = new HistoryTiming(nanos::get, Duration.ofSeconds(1), Duration.ofSeconds(1), false);
        store.close();
        store = open.add(Stores.open(
                data, new StoreSettings(1L << 32, 0, 3, true, Stores.TINY.policy(), timing), archive, () -> {}));
        GrowingChain chain = new GrowingChain(1);
        Block block = first;
        for (int i = 0; i < 4; i++, block = names.child(block, 0)) {
            BlockInfo info = i == 0 ? served : Stores.add(store, block);
            chain.offer(info);
            chain.serve(info);
        }
        AtomicReference<Importer.Progress> progress = new AtomicReference<>(Importer.Progress.NONE);
        startImporter(progress).chainChanged(new StampedChain(1, chain.get()));
        Runnable minutePasses = () -> {
            nanos.addAndGet(Duration.ofMinutes(1).toNanos());
            Stores.work(store);
        };
        await().pollInSameThread().atMost(Duration.ofMinutes(1)).until(() -> {
            minutePasses.run();
            return store.inventory().sealedCount() == 3;
        });

        String key = ArchiveKeys.block(served.hash(), served.digest());
        byte[] file = archive.get(key, Archives.TIMEOUT).orElseThrow();
        archive.delete(key, Archives.TIMEOUT);
        for (StoredObject parity : archive.listAll(ArchiveKeys.PARITY, Archives.TIMEOUT)) {
            archive.delete(parity.key(), Archives.TIMEOUT);
        }
        Files.delete(store.path(served.hash()));
        for (int minutes = 0; minutes < 100 && store.counters().archiveLost.sum() == 0; minutes++) {
            minutePasses.run();
        }
        assertThat(store.counters().archiveLost.sum()).isPositive();
        // The first plan may have begun before the loss was found.
        for (int plans = 0; plans < 2; plans++) {
            progress.set(Importer.Progress.NONE);
            await().atMost(Duration.ofMinutes(1)).until(() -> progress.get().holdings() != null);
        }

        assertThat(progress.get().lost()).contains(served.hash());

        archive.put(key, file, Archives.TIMEOUT);
        minutePasses.run();
        await().atMost(Duration.ofMinutes(1)).until(() -> progress.get().lost().isEmpty());
    }

    @Test
    void aReplicaGivesItsLogOnlyToPeersOfItsGeneration() throws Exception {
        Stores.addAndSettle(store, first, false);
        ApiServer server = open.add(ApiServer.bind(network, 0));
        PeerApi.addStoreRoutes(server, store, () -> true, () -> true);
        server.start();

        try (ApiClient api = network.apiClient()) {
            Peer peer = new Peer("replica", server.endpoint(), server.endpoint());
            assertThat(PeerApi.settled(api, peer, 0, store.generation(), Duration.ofMinutes(1)))
                    .hasSize(1);
            assertThatThrownBy(() -> PeerApi.settled(api, peer, 0, store.generation() + 1, Duration.ofMinutes(1)))
                    .isInstanceOf(ApiException.class);
            URI later = api.uri(peer.api(), "/v1/stored/" + first.hash() + "?generation=" + (store.generation() + 1));
            assertThatThrownBy(() -> api.get(later, PeerApi.Stored.class, Duration.ofMinutes(1)))
                    .isInstanceOf(ApiException.class);
        }
    }

    @Test
    void aPeerLacksAFileOnlyIfItSaysSo() throws Exception {
        BlockInfo absent = EncodedBlock.of(names.child(first, 0)).info();
        PeerWitness witness = new PeerWitness(network, Duration.ofMinutes(1));
        try (ApiServer server = ApiServer.bind(network, 0)) {
            PeerApi.addStoreRoutes(server, store, () -> true, () -> true);
            server.start();
            witness.sourcesChanged(
                    new Sources(List.of(), List.of(new Peer("replica", server.endpoint(), server.endpoint()))));

            assertThat(witness.allLack(Stores.add(store, first))).isFalse();
            assertThat(witness.allLack(absent)).isTrue();
        }
        assertThat(witness.allLack(absent)).isFalse();
    }

    private BlockInfo ask(ApiServer server, BlockInfo block) throws IOException, InterruptedException {
        try (ApiClient api = network.apiClient()) {
            return api.get(
                    api.uri(server.endpoint(), "/v1/stored/" + block.hash()), BlockInfo.class, Duration.ofMinutes(1));
        }
    }

    private Importer startImporter(AtomicReference<Importer.Progress> progress) throws IOException {
        Importer importer = importer(progress);
        importer.start();
        return importer;
    }

    private Importer importer(AtomicReference<Importer.Progress> progress) throws IOException {
        return Importers.open(
                open, data, store, network, archive, progress::set, rewind -> restarts.add(rewind.count()));
    }
}
