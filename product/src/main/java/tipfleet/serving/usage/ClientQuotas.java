package tipfleet.serving.usage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.github.bucket4j.TimeMeter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds each client's {@link Allowance}, and keeps its usage. Any thread may use it. */
public final class ClientQuotas {
    /** Each takes about 500 bytes. Those that ask least are forgotten first, and start afresh. */
    static final int MAX_UNLISTED = 100_000;

    /** A name's figures. All clients that the file does not name share one. */
    record Usage(LongAdder cost, LongAdder refusals) {
        Usage() {
            this(new LongAdder(), new LongAdder());
        }
    }

    /** @param allowance null for a client with no limit */
    record Account(@Nullable Allowance allowance, Usage usage) {}

    /** A new quota gets a new allowance. */
    private record Unlisted(InetAddress client, InetAddress onBehalfOf, long quota) {}

    private final TimeMeter clock;
    private final Account unlimited = new Account(null, new Usage());
    private final Cache<Unlisted, Account> unlisted = Caffeine.newBuilder()
            .maximumSize(MAX_UNLISTED)
            .executor(Runnable::run)
            .build();

    private volatile Map<String, Account> listed = Map.of();

    /** It limits only the requests that state a quota of their own, until it is {@link #set}. */
    public ClientQuotas() {
        this(TimeMeter.SYSTEM_NANOTIME);
    }

    ClientQuotas(TimeMeter clock) {
        this.clock = clock;
    }

    /** Takes what {@link QuotaFile} has read. A name that stays keeps its usage, and also its allowance unless its quota changes. */
    public synchronized void set(Map<String, Long> costsPerSecond) {
        Map<String, Account> next = new HashMap<>();
        costsPerSecond.forEach((name, perSecond) -> {
            long quota = perSecond * Allowance.PERIOD_SECONDS;
            Account old = listed.get(name);
            Usage usage = name.equals(QuotaFile.OTHERS) ? unlimited.usage() : old == null ? new Usage() : old.usage();
            next.put(
                    name, old != null && quotaOf(old) == quota ? old : new Account(new Allowance(quota, clock), usage));
        });
        listed = next;
    }

    /**
     * Null if nothing is counted. A quota that the request states holds only where the file gives none, so it can never raise a limit, and needs no
     * trust. It is kept by the believed client together with the claimed one, so that nobody can spend another's.
     */
    @Nullable
    Account accountOf(Client client, Sender sender) {
        Map<String, Account> named = listed;
        Account own = named.get(client.name());
        if (own != null) {
            return own;
        }
        Account others = named.get(QuotaFile.OTHERS);
        if (others != null) {
            return unlisted(client, client, quotaOf(others));
        }
        if (sender.quota() > 0) {
            String claimed = sender.forwardedFor();
            return unlisted(
                    client,
                    claimed == null || claimed.equals(client.name()) ? client : Client.named(claimed),
                    sender.quota());
        }
        return named.isEmpty() ? null : unlimited;
    }

    boolean counts(Sender sender) {
        return sender.quota() > 0 || !listed.isEmpty();
    }

    void describeIn(PrometheusRegistry registry) {
        describe(registry, "cost_total", "The cost of what each client was answered.", Usage::cost);
        describe(registry, "refusals_total", "Requests that were over each client's quota.", Usage::refusals);
    }

    long unlistedClients() {
        unlisted.cleanUp();
        return unlisted.estimatedSize();
    }

    private Account unlisted(Client client, Client onBehalfOf, long quota) {
        return unlisted.get(
                new Unlisted(client.share(), onBehalfOf.share(), quota),
                key -> new Account(new Allowance(key.quota(), clock), unlimited.usage()));
    }

    private static long quotaOf(Account account) {
        return account.allowance() == null ? 0 : account.allowance().quota;
    }

    private void describe(PrometheusRegistry registry, String name, String help, Function<Usage, LongAdder> figure) {
        CounterWithCallback.builder()
                .name("tipfleet_gateway_client_" + name)
                .help(help)
                .labelNames("client")
                .callback(counter -> {
                    Map<String, Account> all = new HashMap<>(listed);
                    all.put(QuotaFile.OTHERS, unlimited);
                    all.forEach((client, account) ->
                            counter.call(figure.apply(account.usage()).doubleValue(), client));
                })
                .register(registry);
    }
}
