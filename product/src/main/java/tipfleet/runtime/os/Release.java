package tipfleet.runtime.os;

import java.util.Objects;

/** The release that this process runs. */
public final class Release {
    public static final String VERSION =
            Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unknown");

    private Release() {}
}
