package tipfleet.runtime.os;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Binds the few Linux calls that the JDK does not offer. */
public final class Libc {
    private Libc() {}

    @SuppressWarnings("restricted") // The launcher and the jar's manifest enable native access.
    public static MethodHandle function(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
