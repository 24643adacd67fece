package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * The routers that a floodfill can ask to dial when a tested router has sent to every floodfill: its pool's relays, and
 * the latest tested routers, because a new network has no relay yet. Each has proven its address to this floodfill (R13).
 */
final class DialerPool {
    private static final int MAX_TESTED_ROUTER_COUNT = 16;

    /** Longer than the interval between two tests of a running router. */
    private static final long RETENTION_MILLIS = Duration.ofMinutes(12).toMillis();

    private final Environment environment;
    private final Supplier<List<Contact>> relays;
    private final List<TestedRouter> testedRouters = new ArrayList<>();

    private record TestedRouter(Contact contact, long expiresAtMillis) {}

    DialerPool(Environment environment, Supplier<List<Contact>> relays) {
        this.environment = environment;
        this.relays = relays;
    }

    void addTestedRouter(Contact contact) {
        testedRouters.removeIf(router -> router.contact().endpoint().equals(contact.endpoint()));
        if (testedRouters.size() == MAX_TESTED_ROUTER_COUNT) {
            testedRouters.remove(0);
        }
        testedRouters.add(new TestedRouter(contact, environment.clock().getMonotonicMillis() + RETENTION_MILLIS));
    }

    /** Returns a random router that {@code filter} accepts, or null if there is none. */
    @Nullable
    Contact selectDialer(Predicate<Contact> filter) {
        testedRouters.removeIf(
                router -> router.expiresAtMillis() <= environment.clock().getMonotonicMillis());
        List<Contact> candidates = new ArrayList<>(relays.get());
        testedRouters.forEach(router -> candidates.add(router.contact()));
        List<Contact> selection = RandomSelection.selectElements(environment.random(), candidates, 1, filter);
        return selection.isEmpty() ? null : selection.get(0);
    }
}
