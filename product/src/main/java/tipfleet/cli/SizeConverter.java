package tipfleet.cli;

import picocli.CommandLine.ITypeConverter;
import tipfleet.runtime.os.Units;

/** Reads an option such as {@code 25MB} into a number of bytes. */
public final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
        return Main.explained(Units::bytes).convert(text);
    }
}
