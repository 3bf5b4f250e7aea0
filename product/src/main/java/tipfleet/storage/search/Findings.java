package tipfleet.storage.search;

import java.util.ArrayList;
import java.util.List;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.Search;

/**
 * The answer to a search, or the beginning of it.
 *
 * @param nextHeight the first height that is still to be searched; outside the search's range if none is
 */
public record Findings(List<RunEntry> entries, long nextHeight) {
    /** Those of a search that has not begun. */
    public static Findings none(Search search) {
        return new Findings(List.of(), search.range().start());
    }

    public boolean complete(Search search) {
        return !search.range().contains(nextHeight);
    }

    /** Whether these cover more of the search than others, which are not complete. */
    public boolean reachFurther(Findings others, Search search) {
        return complete(search) || !search.range().from(nextHeight).contains(others.nextHeight);
    }

    /** What is left of the search. */
    public Search rest(Search search) {
        return search.over(search.range().from(nextHeight).withLimit(search.limit() - entries.size()));
    }

    public Findings followedBy(Findings more) {
        List<RunEntry> all = new ArrayList<>(entries);
        all.addAll(more.entries);
        return new Findings(List.copyOf(all), more.nextHeight);
    }
}
