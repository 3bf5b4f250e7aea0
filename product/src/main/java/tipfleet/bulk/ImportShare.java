package tipfleet.bulk;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the machines of an import. They all make the same plan, take its tasks in turn, and meet through notes in the archive.
 *
 * @param number from 1
 */
public record ImportShare(int number, int machines) {
    public static final ImportShare WHOLE = new ImportShare(1, 1);

    private static final int MAX_MACHINES = 1_000;

    public ImportShare {
        if (number < 1 || number > machines || machines > MAX_MACHINES) {
            throw new IllegalArgumentException("expected K/N, with K from 1 to N, and N at most " + MAX_MACHINES);
        }
    }

    public static ImportShare parse(String text) {
        String[] numbers = text.matches("\\d{1,9}/\\d{1,9}") ? text.split("/", 2) : new String[] {"0", "0"};
        return new ImportShare(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
    }

    <T> List<T> of(List<T> tasks) {
        return IntStream.range(0, tasks.size())
                .filter(index -> index % machines == number - 1)
                .mapToObj(tasks::get)
                .toList();
    }

    String noteName(String step) {
        return step + "/" + number + "-of-" + machines;
    }

    ImportShare ofMachine(int other) {
        return new ImportShare(other, machines);
    }

    /** Whether the two cannot be parts of one import. */
    boolean excludes(ImportShare other) {
        return machines != other.machines || number == other.number;
    }

    @Override
    public String toString() {
        return number + "/" + machines;
    }
}
