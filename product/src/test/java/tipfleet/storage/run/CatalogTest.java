package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Codec;
import tipfleet.storage.index.Indexes;

class CatalogTest {
    private static final Hash HASH = new Hash(1, 2, 3, 4);
    private static final Codec<StoredCatalog> CODEC = new Codec<>(StoredCatalog.class);

    @Test
    void anUnknownIndexKeepsItsWidestRunsAndTheirParameters() {
        StoredCatalog.Sized narrow =
                new StoredCatalog.Sized(new StoredCatalog.Run("LATER", 10, 14, 1, 0, null), 0, 5, List.of());
        StoredCatalog.Sized base =
                new StoredCatalog.Sized(new StoredCatalog.Run("LATER", 10, 19, 2, 3, null), 1, 9, List.of(7L, -8L, 9L));

        Catalog joined = read(10, 29, narrow).join(read(10, 19, base));

        assertThat(joined.runs()).isEmpty();
        assertThat(StoredCatalog.of(joined).runs()).containsExactly(base);
    }

    @Test
    void aLowerFirstBlockSurvivesAJoinWithAHigherTop() {
        assertThat(read(0, 19).join(read(10, 29))).isEqualTo(read(0, 29));
        assertThat(read(10, 29).join(read(0, 19))).isEqualTo(read(0, 29));
    }

    private static Catalog read(long first, long top, StoredCatalog.Sized... runs) {
        Settled last = new Settled(top, new BlockInfo(new BlockHeader(top, HASH, HASH, 0, 0), 1, HASH), false);
        StoredCatalog stored =
                new StoredCatalog(1, new BlockHeader(first, HASH, HASH, 0, 0), last, null, List.of(runs), null);
        return CODEC.decode(CODEC.encode(stored)).resolve(Indexes.STANDARD);
    }
}
