package tipfleet.ingest.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.LedgerLookUp;
import tipfleet.ingest.publish.PostedAccount;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.ethereum.JsonSpan;

/** Tells publishers what the fleet holds. It asks no replica, since they refuse queries while the ledger or the tip is lost. */
record PublishedBlocks(Registrar registrar, Spool spool, ObjectStore archive) {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    void accounts(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters();
        BlockInfo block = registrar.awaitChain().known(call.segment(3, Hash::parse));
        if (block == null) {
            throw new ApiException(404, "not_found", "no recent block has that hash");
        }
        call.respondJson(
                200, read(block).accounts().stream().map(PostedAccount::of).toList());
    }

    /** By height, or {@code first} for the fleet's own first block, which no import changes. */
    void header(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters();
        Optional<Long> asked =
                call.segment(3, text -> text.equals("first") ? Optional.empty() : Optional.of(Long.parseLong(text)));
        Chain chain = registrar.awaitChain();
        if (chain.rewind() != null) {
            throw PostRefusals.rewinding();
        }
        BlockInfo block;
        try {
            block = chain.tip() == null
                    ? null
                    : blockAt(asked.isPresent() ? asked.get() : OldBlocks.ownFirstHeight(archive, chain), chain);
        } catch (IOException e) {
            throw new ApiException(503, "archive_away", "this feed cannot read the settled log: " + e.getMessage());
        }
        call.respondJson(200, new LedgerLookUp.Header(block == null ? null : block.header()));
    }

    void chainName(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters();
        call.respondJson(200, new LedgerLookUp.ChainName(chainId(registrar.awaitChain())));
    }

    private @Nullable BlockInfo blockAt(long height, Chain chain) throws IOException {
        List<Registered> recent = chain.tipBranch();
        long index = height - recent.getFirst().height();
        if (index < 0) {
            return new ArchivedLog(archive, chain).finalAt(height);
        }
        return index < recent.size() ? recent.get((int) index).block() : null;
    }

    private @Nullable String chainId(Chain chain) {
        List<BlockInfo> recent =
                chain.headBranch().stream().map(Registered::block).toList();
        if (recent.isEmpty()) {
            return null;
        }
        // The oldest is the likeliest to have reached the archive.
        BlockInfo block = recent.stream().filter(spool::has).findFirst().orElse(recent.getFirst());
        JsonSpan id = new BlockMember(read(block).ethereum()).chainId();
        return id.isMissingOrNull() ? null : id.text();
    }

    private Block read(BlockInfo block) {
        try {
            return spool.has(block)
                    ? BlockFile.decode(spool.path(block), block)
                    : new BlockFile(block, new ArchivedBlocks(archive).source(block, TIMEOUT)).decode();
        } catch (IOException e) {
            throw new ApiException(503, "history_unavailable", "this feed cannot read the block: " + e.getMessage());
        }
    }
}
