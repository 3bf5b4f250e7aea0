package tipfleet.lab.fleet;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.protocol.ReadMode;

/** Runs a class of fault tests once for each {@link ReadMode}, which it takes in a {@code @Parameter} field. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ParameterizedClass(name = "{0}")
@EnumSource(ReadMode.class)
public @interface InBothReadModes {}
