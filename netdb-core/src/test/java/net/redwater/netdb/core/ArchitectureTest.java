package net.redwater.netdb.core;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import net.redwater.netdb.core.node.RouterNode;
import org.junit.jupiter.api.Test;

/** The simulator is deterministic only if the core gets all I/O, time and randomness from its {@code Environment}. */
class ArchitectureTest {
    private static final JavaClasses CORE = new ClassFileImporter()
            .importUrl(RouterNode.class.getProtectionDomain().getCodeSource().getLocation());

    @Test
    void usesNoSocketsOrNameResolution() {
        assertNoAccess(
                "java\\.net\\.(?!Inet|UnknownHostException).*",
                "javax\\.net\\..*",
                "java\\.nio\\.channels\\..*",
                "java\\.net\\.Inet.*\\.get(ByName|AllByName|LocalHost|\\w*HostName).*",
                "java\\.net\\.InetSocketAddress\\.<init>\\(java\\.lang\\.String.*");
    }

    @Test
    void usesNoThreads() {
        assertNoAccess(
                "java\\.lang\\.(Thread|Process).*",
                "java\\.util\\.Timer.*",
                "java\\.util\\.concurrent\\.\\w*(Executor|ForkJoin|Future).*",
                "java\\..*\\.parallel\\w*\\(.*");
    }

    @Test
    void usesNoFiles() {
        assertNoAccess("java\\.nio\\.file\\..*", "java\\.io\\.\\w*File.*", "java\\.lang\\.System\\.(in|out|err)");
    }

    @Test
    void usesNoSystemClock() {
        assertNoAccess(
                "java\\.lang\\.System\\.(currentTimeMillis|nanoTime).*",
                "java\\.time\\.(Clock|InstantSource|\\w+\\.now).*",
                "java\\.util\\.(Date|\\w*Calendar)\\..*");
    }

    @Test
    void usesNoUnseededRandomness() {
        assertNoAccess(
                "java\\..*\\.(SecureRandom|ThreadLocalRandom|RandomGeneratorFactory)\\..*",
                "java\\.util\\.\\w*Random\\.<init>\\(\\)",
                "java\\..*\\.(random|randomUUID)\\(\\)",
                "java\\.util\\.random\\..*\\.(of|getDefault)\\(.*",
                "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)");
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("net.redwater.netdb.core.(**)")
                .should()
                .beFreeOfCycles()
                .check(CORE);
    }

    /** Each pattern is matched against the full name of every accessed method, constructor and field. */
    private static void assertNoAccess(String... memberPatterns) {
        String pattern = String.join("|", memberPatterns);
        noClasses()
                .should()
                .accessTargetWhere(describe(
                        pattern, access -> access.getTarget().getFullName().matches(pattern)))
                .check(CORE);
    }
}
