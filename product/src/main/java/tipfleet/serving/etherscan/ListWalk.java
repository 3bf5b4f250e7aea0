package tipfleet.serving.etherscan;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Heights;
import tipfleet.serving.query.Page;
import tipfleet.serving.query.Paging;
import tipfleet.serving.query.Placed;
import tipfleet.serving.query.ReadLimitException;
import tipfleet.serving.query.StepOutlines;
import tipfleet.serving.query.StepOutlines.Item;
import tipfleet.serving.query.StepOutlines.Outline;
import tipfleet.storage.store.StoredTransaction;

/**
 * One request's way through a list, in steps, to the end of its page. Of a step whose outline is remembered, it reads only the page's
 * rows. The step counts against the request's budgets as a whole either way, so every replica gives up at the same point.
 */
final class ListWalk<T> {
    private static final int LONGEST_STEP = 1_000;
    private static final int MOST_STEPS = 200;

    private final NumberedPage<T> page;
    private final Heights heights;
    private final ChainView chain;
    private @Nullable Cursor cursor;
    private int steps;

    /** The first step ends with the page if the list hides nothing. Each later one is twice as long, up to the longest. */
    private int limit;

    /** How many rows the steps so far show. */
    private long passed;

    ListWalk(NumberedPage<T> page, Heights heights, ChainView chain) {
        this.page = page;
        this.heights = heights;
        this.chain = chain;
    }

    /** The page's rows. A step is taken only when the rows before it have been consumed. */
    Stream<Placed<T>> rows() {
        return Stream.iterate(step(), Objects::nonNull, _ -> cursor == null ? null : step())
                .flatMap(List::stream);
    }

    private List<Placed<T>> step() {
        if (++steps > MOST_STEPS) {
            throw new ReadLimitException(MOST_STEPS, "pages");
        }
        limit = (int) Math.min(cursor == null ? page.skip() + page.count() : 2L * limit, LONGEST_STEP);
        Paging step = paging(heights, limit, cursor);
        // Only whole steps are the same for several pages.
        StepOutlines outlines = limit == LONGEST_STEP ? chain.outlines() : null;
        Outline known = outlines == null ? null : outlines.find(page.source(), step, chain);
        if (known != null && chain.tryCountReads(known.transactions(), known.bytes())) {
            return readOnly(pass(known), known, step);
        }
        Page<Placed<T>> whole = page.source().page(step, chain);
        Outline outline = countAndOutline(whole);
        if (outlines != null) {
            outlines.remember(page.source(), step, chain, outline);
        }
        return IntStream.of(pass(outline)).mapToObj(whole.items()::get).toList();
    }

    /** Moves past the step, and gives the numbers of its items that are on the page. */
    private int[] pass(Outline step) {
        IntStream.Builder wanted = IntStream.builder();
        for (int i = 0; i < step.items().size(); i++) {
            if (step.items().get(i).shown() && ++passed > page.skip() && passed <= page.skip() + page.count()) {
                wanted.add(i);
            }
        }
        cursor = step.next();
        return wanted.build().toArray();
    }

    private Outline countAndOutline(Page<Placed<T>> step) {
        int transactions = 0;
        long bytes = 0;
        StoredTransaction last = null;
        for (Placed<T> item : step.items()) {
            if (last == null
                    || last.index() != item.stored().index()
                    || last.block().height() != item.stored().block().height()) {
                last = item.stored();
                chain.countRead(last);
                transactions++;
                bytes += last.transaction().weightBytes();
            }
        }
        return new Outline(step.items().stream().map(this::outlineOf).toList(), step.next(), transactions, bytes);
    }

    private Item outlineOf(Placed<T> item) {
        StoredTransaction stored = item.stored();
        return new Item(
                stored.block().height(),
                stored.index(),
                item.position(),
                page.source().shows(item));
    }

    /** They take one read, since a part of a step cannot reach a page's limits where the whole did not. */
    private List<Placed<T>> readOnly(int[] wanted, Outline outline, Paging step) {
        if (wanted.length == 0) {
            return List.of();
        }
        List<Item> part = outline.items().subList(wanted[0], wanted[wanted.length - 1] + 1);
        Cursor before = wanted[0] == 0 ? step.cursor() : at(outline.items().get(wanted[0] - 1));
        long end = part.getLast().height();
        Heights reached =
                page.ascending() ? new Heights(heights.after(), end + 1) : new Heights(end - 1, heights.before());
        List<Placed<T>> read =
                page.source().page(paging(reached, part.size(), before), chain).items();
        if (!read.stream().map(this::outlineOf).toList().equals(part)) {
            throw new IllegalStateException("a step of " + page.source() + " differs from its outline");
        }
        return read.stream().filter(page.source()::shows).toList();
    }

    private Cursor at(Item item) {
        return new Cursor(
                Cursor.ListName.TRANSACTIONS, BlockName.of(chain.header(item.height())), item.index(), item.position());
    }

    private Paging paging(Heights within, int limit, @Nullable Cursor after) {
        return new Paging(Cursor.ListName.TRANSACTIONS, within, page.ascending(), limit, after);
    }
}
