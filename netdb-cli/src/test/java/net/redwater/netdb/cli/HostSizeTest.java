package net.redwater.netdb.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.net.NetworkInterface;
import net.redwater.netdb.router.Router;
import org.junit.jupiter.api.Test;

/** A router's work must not grow with its host. The JDK lists a host's addresses in quadratic time, even to find one. */
final class HostSizeTest {
    @Test
    void routerListsNoAddresses() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(NetworkInterface.class)
                .check(new ClassFileImporter()
                        .importUrl(Router.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()));
    }
}
