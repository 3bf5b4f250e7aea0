package tipfleet.lab.promises;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code scripts/install} under a scratch root. The programs that manage users and services are stand-ins. */
class InstallIT {
    private static final Map<String, String> STAND_INS = Map.of(
            "id", "exit 0",
            "systemctl", "echo \"systemctl $*\"",
            "runuser", "shift 3; exec \"$@\"",
            "install", "words=$*; exec /usr/bin/install ${words/-o tipfleet -g tipfleet/}");

    @TempDir
    Path folder;

    @Test
    void nodeIsRestartedForNewSettingsAndNotForNewCredentials() throws Exception {
        Path installed = folder.resolve("root/etc/tipfleet/coordinator");
        Path settings = folder.resolve("cluster/hosts/coordinator-0/coordinator.conf");
        init("feed.example");

        assertThat(install("--create")).contains("Created", "systemctl restart tipfleet@coordinator");
        assertThat(installed.resolveSibling("coordinator.conf")).hasSameTextualContentAs(settings);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(installed.resolve("host.p12"))))
                .isEqualTo("rw-------");

        assertThat(folder.resolve("root/etc/systemd/system/tipfleet@coordinator.service.d/archive.conf"))
                .content()
                .contains("ReadWritePaths=\"-" + folder.resolve("archive") + "\"");

        assertThat(Files.readSymbolicLink(folder.resolve("root/usr/local/bin/tipfleet")))
                .hasToString("/opt/tipfleet/tipfleet");

        Launcher.run("credentials", "rotate", "--dir", folder.resolve("cluster"));
        assertThat(install()).contains("systemctl start tipfleet@coordinator");
        assertThat(Files.readAllLines(installed.resolve("secret"))).hasSize(2);

        Files.writeString(settings, "fork-window=32\n", APPEND);
        init("another-feed.example");
        assertThat(install()).contains("systemctl restart tipfleet@coordinator");
        assertThat(installed.resolve("coordinator.conf")).content().contains("fork-window=32");
        assertThat(installed.resolve("revoked"))
                .as("the first feed's certificate")
                .isNotEmptyFile();
    }

    @Test
    void aChangedDataFolderIsOpenedToTheUnitAndRestartsTheNodeThoughARunFailedBetween() throws Exception {
        init("feed.example");
        install("--create");
        Files.writeString(
                folder.resolve("cluster/hosts/coordinator-0/coordinator.conf"),
                "data = \"/mnt/fast\"  # a comment\n",
                APPEND);

        assertThat(runInstall("--create").status()).as("a second --create").isNotZero();

        assertThat(install()).contains("systemctl restart tipfleet@coordinator");
        assertThat(folder.resolve("root/mnt/fast")).isDirectory();
        assertThat(folder.resolve("root/etc/systemd/system/tipfleet@coordinator.service.d/data.conf"))
                .content()
                .contains("ReadWritePaths=\"/mnt/fast\"");

        Path used = Files.createFile(folder.resolve("root/mnt/fast/something")).getParent();
        Files.setPosixFilePermissions(used, PosixFilePermissions.fromString("rwxr-xr-x"));
        install();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(used)))
                .as("a folder that is in use is not taken over")
                .isEqualTo("rwxr-xr-x");
    }

    @Test
    void aFolderFromBeforeARevocationIsRefusedUntilItsClusterHasRevokedAgain() throws Exception {
        Path installed = folder.resolve("root/etc/tipfleet/coordinator/revoked");
        init("feed.example");
        assertThat(Launcher.run(new ProcessBuilder("cp", "-a", folder + "/cluster", folder + "/backup"))
                        .status())
                .isZero();
        credentials("revoke", "replica");
        install("--create");
        String revoked = Files.readString(installed);
        Files.move(folder.resolve("cluster"), folder.resolve("lost"));
        Files.move(folder.resolve("backup"), folder.resolve("cluster"));

        Launcher.Result refused = runInstall();

        assertThat(installed).hasContent(revoked);
        assertThat(refused.status()).isEqualTo(2);
        assertThat(refused.err()).contains(revoked.strip(), "credentials revoke");

        credentials("revoke", "replica");
        install();
        assertThat(installed).hasContent(revoked);
    }

    @Test
    void addedFolderHasItsGroupsSettingsAndOutlivesTheGroupsRevocation() throws Exception {
        Path hosts = folder.resolve("cluster/hosts");
        init("feed.example");
        Files.writeString(hosts.resolve("replica/replica.conf"), "disk-budget=6GB\n", APPEND);

        credentials("add", "replica", "replica-2");
        assertThat(credentials("revoke", "replica")).contains("A rotation stands at step 1 of 3");
        credentials("rotate");
        init("feed.example");

        assertThat(hosts.resolve("replica")).doesNotExist();
        assertThat(hosts.resolve("replica-2/replica.conf")).content().contains("disk-budget=6GB");
        assertThat(hosts.resolve("replica-2/revoked")).isNotEmptyFile();
        assertThat(credentials("list"))
                .containsPattern("(?m)^replica-2 +replica +\\d{4}-\\d\\d-\\d\\d +any$")
                .containsPattern("(?m)^feed-0 +feed .* feed.example$")
                .doesNotContainPattern("(?m)^replica ")
                .contains("A rotation stands at step 2 of 3");
    }

    private String credentials(String... words) throws Exception {
        List<Object> arguments = new ArrayList<>(List.of("credentials"));
        arguments.addAll(List.of(words));
        arguments.addAll(List.of("--dir", folder.resolve("cluster")));
        Launcher.Result result = Launcher.run(arguments.toArray());
        assertThat(result.status()).as(result.err()).isZero();
        return result.out();
    }

    private void init(String feed) throws Exception {
        Launcher.Result made = Launcher.run(
                "init",
                "--dir",
                folder.resolve("cluster"),
                "--coordinators",
                "c0.example",
                "--feeds",
                feed,
                "--archive",
                folder.resolve("archive"));
        assertThat(made.status()).as(made.err()).isZero();
    }

    private String install(String... options) throws IOException, InterruptedException {
        Launcher.Result result = runInstall(options);
        assertThat(result.status()).as(result.err()).isZero();
        return result.out();
    }

    private Launcher.Result runInstall(String... options) throws IOException, InterruptedException {
        Path programs = Files.createDirectories(folder.resolve("bin"));
        for (Map.Entry<String, String> program : STAND_INS.entrySet()) {
            Path file = Files.writeString(programs.resolve(program.getKey()), "#!/bin/bash\n" + program.getValue());
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
        }
        List<String> words = new ArrayList<>(List.of("scripts/install", folder + "/cluster/hosts/coordinator-0"));
        words.addAll(List.of(options));
        ProcessBuilder command = new ProcessBuilder(words);
        command.environment().put("PATH", programs + ":" + System.getenv("PATH"));
        command.environment().put("DESTDIR", folder.resolve("root").toString());
        command.environment().put("TIPFLEET_DATA", folder.resolve("data").toString());
        return Launcher.run(command);
    }
}
