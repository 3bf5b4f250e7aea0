package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.http.Wire.Response;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Holds responses to docs/openapi.yaml, and remembers which of the documented ones it has not seen. */
public final class OpenApi {
    private final JsonNode document = new YAMLMapper().readTree(Path.of("docs/openapi.yaml"));
    private final SchemaRegistry schemas = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private final Set<String> seen = new TreeSet<>();

    /** The document lets later releases add members. This release must send none that it does not name. */
    public OpenApi() {
        for (JsonNode schema : document.at("/components/schemas")) {
            if (schema.has("properties") && !schema.has("additionalProperties")) {
                schema.asObject().put("additionalProperties", false);
            }
        }
    }

    public void check(String method, String target, Response response) {
        String path = target.split("\\?", -1)[0];
        String template = document.get("paths").propertyNames().stream()
                .filter(candidate -> path.matches(candidate.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow(() -> new AssertionError(path + " is not documented"));
        String name = method.toLowerCase(Locale.ROOT) + " " + template + " " + response.status();
        JsonNode described = resolve(document.get("paths")
                .get(template)
                .path(method.toLowerCase(Locale.ROOT))
                .path("responses")
                .path(Integer.toString(response.status())));
        assertThat(described.isObject()).as("%s is documented", name).isTrue();
        seen.add(name);

        described.path("headers").forEachEntry((header, reference) -> {
            JsonNode rule = resolve(reference);
            String value = response.headers().get(header);
            if (value != null) {
                boolean integer = rule.at("/schema/type").asString("").equals("integer");
                validate(rule.get("schema"), Mappers.JSON.valueToTree(integer ? Long.valueOf(value) : value), header);
            } else {
                assertThat(rule.path("required").asBoolean(false))
                        .as("%s needs %s", name, header)
                        .isFalse();
            }
        });
        if (!described.has("content")) {
            assertThat(response.body()).isEmpty();
            return;
        }
        String type = response.headers().get("Content-Type").split(";", -1)[0];
        assertThat(described.get("content").propertyNames()).contains(type);
        if (type.equals("application/json")) {
            validate(described.get("content").get(type).get("schema"), response.json(), name);
        }
    }

    public void checkSchema(String name, String json) {
        validate(document.at("/components/schemas/" + name), Mappers.JSON.readTree(json), name);
    }

    /** The documented responses of operations with that tag which {@link #check} has not been given. */
    public Set<String> unseen(String tag) {
        Set<String> unseen = new TreeSet<>();
        document.get("paths")
                .forEachEntry((path, operations) -> operations.forEachEntry((method, operation) -> {
                    if (operation.at("/tags/0").asString().equals(tag)) {
                        operation
                                .get("responses")
                                .propertyNames()
                                .forEach(status -> unseen.add(method + " " + path + " " + status));
                    }
                }));
        unseen.removeAll(seen);
        return unseen;
    }

    private JsonNode resolve(JsonNode node) {
        return node.has("$ref") ? document.at(node.get("$ref").asString().substring(1)) : node;
    }

    private void validate(JsonNode schema, JsonNode value, String subject) {
        ObjectNode rooted = ((ObjectNode) schema).deepCopy().set("components", document.get("components"));
        assertThat(schemas.getSchema(rooted).validate(value))
                .as("%s: %s", subject, value)
                .isEmpty();
    }
}
