package tipfleet.testing;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/**
 * A second copy of the program with some source text changed, compiled in memory. This is how bugs and rival designs
 * get into a test without leaving a trace in the product.
 */
public final class Mutant extends ClassLoader {
    /** Replaces the one occurrence of some code in a class under {@code tipfleet}. White space is ignored. */
    public record Edit(String className, String code, String replacement) {
        Path source() {
            Path file = Path.of("java/tipfleet", className.replace('.', '/') + ".java");
            return Path.of(className.startsWith("lab.simulation.") ? "lab/src/simulation" : "product/src/main")
                    .resolve(file);
        }

        String applyTo(String text) {
            String pattern = code.replaceAll("\\s", "")
                    .chars()
                    .mapToObj(character -> Pattern.quote(Character.toString(character)))
                    .collect(Collectors.joining("\\s*"));
            Matcher matcher = Pattern.compile(pattern).matcher(text);
            if (matcher.results().count() != 1) {
                throw new IllegalStateException(
                        source() + " must contain exactly one \"" + code + "\"; update the edit");
            }
            return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
        }
    }

    private final Map<String, ByteArrayOutputStream> compiled = new HashMap<>();

    public Mutant(List<Edit> edits) {
        super(Mutant.class.getClassLoader());
        try {
            Map<Path, String> sources = new LinkedHashMap<>();
            for (Edit edit : edits) {
                sources.putIfAbsent(edit.source(), Files.readString(edit.source()));
                sources.put(edit.source(), edit.applyTo(sources.get(edit.source())));
            }
            // Constants are compiled into their users, so each edited class's neighbours are compiled again too.
            for (Path edited : List.copyOf(sources.keySet())) {
                try (Stream<Path> neighbours = Files.walk(edited.getParent())) {
                    for (Path file : neighbours.filter(Files::isRegularFile).toList()) {
                        if (file.startsWith("product/src/main")) {
                            sources.putIfAbsent(file, Files.readString(file));
                        }
                    }
                }
            }
            if (!sources.isEmpty()) {
                compile(sources);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Puts the changed classes in the place of a jar's own, for a mutant that runs as processes. */
    public void patch(Path jar) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(jar)) {
            for (Map.Entry<String, ByteArrayOutputStream> each : compiled.entrySet()) {
                Files.write(
                        zip.getPath(each.getKey().replace('.', '/') + ".class"),
                        each.getValue().toByteArray());
            }
        }
    }

    /** Makes the mutant's own version of a class. {@code T} must be one of the JDK's types, which both copies share. */
    @SuppressWarnings("unchecked")
    public <T> T instantiate(Class<? extends T> type) {
        try {
            Constructor<?> constructor = loadClass(type.getName()).getDeclaredConstructor();
            constructor.setAccessible(true);
            return (T) constructor.newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot make the mutant's " + type, e);
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("tipfleet.")) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            byte[] bytes = compiled.containsKey(name) ? compiled.get(name).toByteArray() : original(name);
            return defineClass(name, bytes, 0, bytes.length);
        }
    }

    private byte[] original(String name) throws ClassNotFoundException {
        try (InputStream in = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            return in.readAllBytes();
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private void compile(Map<Path, String> sources) throws IOException {
        List<JavaFileObject> units = new ArrayList<>();
        sources.forEach((path, text) -> units.add(SimpleJavaFileObject.forSource(path.toUri(), text)));
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        StringWriter errors = new StringWriter();
        try (JavaFileManager files = new InMemory(compiler.getStandardFileManager(null, null, null))) {
            if (!compiler.getTask(errors, files, null, List.of("-proc:none"), null, units)
                    .call()) {
                throw new IllegalStateException("the mutant does not compile: " + errors);
            }
        }
    }

    private final class InMemory extends ForwardingJavaFileManager<JavaFileManager> {
        InMemory(JavaFileManager files) {
            super(files);
        }

        @Override
        public JavaFileObject getJavaFileForOutput(
                Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
            return new SimpleJavaFileObject(URI.create("memory:///" + name), kind) {
                @Override
                public OutputStream openOutputStream() {
                    return compiled.computeIfAbsent(name, key -> new ByteArrayOutputStream());
                }
            };
        }
    }
}
