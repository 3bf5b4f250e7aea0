package tipfleet.runtime.net;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Encodes plain records, so that the protocol's types need no annotations.
 *
 * <p>A value whose declared type is a sealed interface is written as {@code ["SimpleName", {components}]}, and only
 * the permitted records can be read back. Record and component names are therefore part of the wire and disk formats.
 * Unknown components are ignored, and in CBOR an absent one is null, zero or an empty list. So a component can be added
 * within a version of a format, and releases with and without it read each other.
 */
public final class Mappers {
    /** For people and HTTP APIs: hashes are hex. */
    public static final ObjectMapper JSON = configure(
            JsonMapper.builder(),
            new SimpleModule()
                    .addSerializer(Hash.class, ToStringSerializer.instance)
                    .addDeserializer(Hash.class, reading(in -> Hash.parse(in.getString()))));

    /** For links and the Raft log: hashes are bytes. */
    public static final ObjectMapper CBOR = configure(
            CBORMapper.builder()
                    .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                    .withConfigOverride(
                            List.class, lists -> lists.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY))),
            new SimpleModule()
                    .addSerializer(Bytes.class, writing(Bytes::array))
                    .addDeserializer(Bytes.class, reading(in -> Bytes.wrap(in.getBinaryValue())))
                    .addSerializer(Hash.class, writing(Hash::toBytes))
                    .addDeserializer(Hash.class, reading(in -> Hash.of(in.getBinaryValue()))));

    private Mappers() {}

    /** The records that a value of this type can be. */
    static Stream<Class<?>> variants(Class<?> type) {
        return type.isInterface() && type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Mappers::variants)
                : Stream.of(type);
    }

    private static ObjectMapper configure(MapperBuilder<?, ?> builder, SimpleModule hashes) {
        SimpleModule endpoints = new SimpleModule()
                .addSerializer(Endpoint.class, ToStringSerializer.instance)
                .addDeserializer(Endpoint.class, reading(in -> Endpoint.parse(in.getString())));
        return builder.addModules(hashes, endpoints)
                .annotationIntrospector(new SealedInterfaces())
                .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
                .build();
    }

    private static <T> ValueSerializer<T> writing(Function<T, byte[]> toBytes) {
        return new ValueSerializer<>() {
            @Override
            public void serialize(T value, JsonGenerator out, SerializationContext context) {
                out.writeBinary(toBytes.apply(value));
            }
        };
    }

    private static <T> ValueDeserializer<T> reading(Function<JsonParser, T> read) {
        return new ValueDeserializer<>() {
            @Override
            public T deserialize(JsonParser in, DeserializationContext context) {
                return read.apply(in);
            }
        };
    }

    /** Carries the annotation that every sealed interface is treated as having. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
    private interface ByName {}

    private static final class SealedInterfaces extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(MapperConfig<?> config, Annotated annotated) {
            return isSealedInterface(annotated)
                    ? JsonTypeInfo.Value.from(ByName.class.getAnnotation(JsonTypeInfo.class))
                    : null;
        }

        @Override
        public @Nullable List<NamedType> findSubtypes(MapperConfig<?> config, Annotated annotated) {
            if (!isSealedInterface(annotated)) {
                return null;
            }
            List<NamedType> subtypes = variants(annotated.getRawType())
                    .distinct()
                    .map(type -> new NamedType(type, type.getSimpleName()))
                    .toList();
            if (subtypes.stream().map(NamedType::getName).distinct().count() < subtypes.size()) {
                throw new IllegalStateException("two variants of " + annotated.getName() + " share a simple name");
            }
            return subtypes;
        }

        private static boolean isSealedInterface(Annotated annotated) {
            return annotated instanceof AnnotatedClass
                    && annotated.getRawType().isInterface()
                    && annotated.getRawType().isSealed();
        }
    }
}
