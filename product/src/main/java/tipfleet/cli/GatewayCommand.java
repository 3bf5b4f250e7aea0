package tipfleet.cli;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Resources;
import tipfleet.serving.gateway.Gateway;
import tipfleet.serving.gateway.GatewaySettings;
import tipfleet.serving.gateway.ListWatch;
import tipfleet.serving.replica.Priorities;

@Command(
        name = "gateway",
        description = {
            "Run a load balancer, which hides refusing, dead and stalling replicas.",
            "It keeps no state, so run as many as the traffic needs. It follows changes to --urls-file."
        })
final class GatewayCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayCommand.class);
    private static final long LIST_POLL_SECONDS = 1;

    @Mixin
    private ReplicaListOptions replicas;

    @Option(names = "--host", defaultValue = "127.0.0.1", description = "The address to listen on.")
    private String host;

    @Option(names = "--port", defaultValue = "8080", description = "The port to listen on.")
    private int port;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    private @Nullable Integer threads;

    @Option(
            names = "--max-connections",
            defaultValue = "" + GatewaySettings.DEFAULT_CONNECTIONS,
            paramLabel = "N",
            description = "Clients' connections; further ones are refused.")
    private int connections;

    @Option(
            names = "--drain-time",
            defaultValue = "1s",
            paramLabel = "TIME",
            description =
                    "How long to keep answering after SIGTERM, unready, so that whatever is in front can move away.")
    private Duration drainTime;

    @Override
    public Integer call() throws Exception {
        Priorities.lowerCompiler();
        int loops = threads == null ? Runtime.getRuntime().availableProcessors() : threads;
        var settings = new GatewaySettings(host, port, loops, connections, drainTime);
        var list = new ListWatch(replicas::read);
        int listed = list.current().size();
        Lifecycle.run(() -> {
            Resources open = new Resources();
            Gateway gateway = open.add(new Gateway(settings, list.current()));
            ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor(
                    Thread.ofPlatform().name("replica-list").daemon().factory());
            open.add(watcher::shutdownNow);
            Runnable poll = Lifecycle.orCrash(() -> list.poll().ifPresent(gateway::setReplicas));
            watcher.scheduleWithFixedDelay(poll, LIST_POLL_SECONDS, LIST_POLL_SECONDS, TimeUnit.SECONDS);
            LOG.info("listening at http://{}:{}, for {} replicas", host, gateway.port(), listed);
            return open;
        });
        return 0;
    }
}
