package tipfleet.storage.parity;

import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tipfleet.lab.aged.ComputedFile;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.blockfile.ComputedBlocks;

/** The parity of the {@link ComputedBlocks} that are not real files. A check of those reads zeros, so their XOR is zeros too. */
public record ComputedParity(ComputedBlocks blocks) {
    private static final int STRIPE_BLOCKS = 32;
    private static final int FOLDER_BLOCKS = 4096;
    private static final Pattern FOLDER = Pattern.compile(ArchiveKeys.PARITY + "1/([0-9a-f]{16})/");
    private static final Pattern KEY = Pattern.compile(FOLDER + "([0-9a-f]{16})-.*");

    /** Empty unless the prefix is a folder of parity. */
    public Stream<StoredObject> list(String prefix) {
        Matcher folder = FOLDER.matcher(prefix);
        if (!folder.matches()) {
            return Stream.empty();
        }
        long first = HexFormat.fromHexDigitsToLong(folder.group(1)) * FOLDER_BLOCKS;
        return LongStream.range(0, FOLDER_BLOCKS / STRIPE_BLOCKS)
                .mapToObj(number -> stripeAt(first + number * STRIPE_BLOCKS))
                .flatMap(Optional::stream)
                .map(stripe -> new StoredObject(stripe.key(), file(stripe).size(), Instant.EPOCH));
    }

    public Optional<ComputedFile> file(String key) {
        Matcher name = KEY.matcher(key);
        return !name.matches()
                ? Optional.empty()
                : stripeAt(HexFormat.fromHexDigitsToLong(name.group(2)))
                        .filter(stripe -> stripe.key().equals(key))
                        .map(ComputedParity::file);
    }

    private Optional<Stripe> stripeAt(long height) {
        long first = height / STRIPE_BLOCKS * STRIPE_BLOCKS;
        List<BlockInfo> some = LongStream.range(first, first + STRIPE_BLOCKS)
                .filter(blocks::isComputed)
                .mapToObj(each -> blocks.settled(each).block())
                .toList();
        return some.isEmpty() ? Optional.empty() : Optional.of(new Stripe(some));
    }

    private static ComputedFile file(Stripe stripe) {
        byte[] header = new ParityHeader(stripe, stripe.blocks().getFirst().digest()).encode();
        return ComputedFile.padded(header, header.length + stripe.longestBytes());
    }
}
