package tipfleet.runtime.os;

import java.security.SecureRandom;
import java.util.HexFormat;

/** The random name that a fleet gets when it is created. Two fleets have different ids even if they share credentials. */
public record FleetId(long bits) {
    /** Never zero, which on a link stands for no fleet. */
    public static FleetId random() {
        return new FleetId(new SecureRandom().nextLong() | 1);
    }

    public static FleetId parse(String text) {
        if (text.length() != 2 * Long.BYTES) {
            throw new IllegalArgumentException("a fleet's id has 16 hexadecimal digits");
        }
        return new FleetId(HexFormat.fromHexDigitsToLong(text));
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(bits);
    }
}
