package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbCommandTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import net.redwater.netdb.core.client.LookupRequest;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.RegisteredService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No type of any module prints a secret, and no command repeats one in an error. */
final class SecretDisclosureTest {
    /** The types whose text is an address. A generated {@code toString} prints an array as its identity hash. */
    private static final Set<String> ADDRESS_TYPES =
            Set.of(ServiceAddress.class.getName(), LookupTarget.class.getName());

    private static final Pattern SECRET_TEXT_NAME =
            Pattern.compile("(?i).*(secret|token|password|seed|key(Text)?|address(Text)?|pathParameter|uri)");
    private static final Pattern SECRET_BYTES_NAME = Pattern.compile("(?i).*(secret|seed|private).*");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("net.redwater.netdb");

    private final CryptoSuite crypto = new StandardCryptoSuite();
    private final byte[] seed = crypto.hash();
    private final ServiceIdentity service = ServiceIdentity.derive(crypto, seed);
    private final ClientKey clientKey = ClientKey.of(seed);
    private final AuthorizedAddress target = new AuthorizedAddress(service.address(), clientKey);

    @Test
    void noGeneratedToStringPrintsASecret() {
        assertThat(CLASSES.stream()
                        .filter(type -> type.isRecord() && !hasOwnToString(type))
                        .flatMap(type -> type.getFields().stream())
                        .filter(SecretDisclosureTest::isPrintableSecret)
                        .map(JavaField::getFullName))
                .isEmpty();
    }

    /** A new type with a secret and its own {@code toString} fails this test until it has a sample here. */
    @Test
    void noWrittenToStringPrintsASecret() throws ReflectiveOperationException {
        Constructor<?> apiRequest =
                Class.forName("net.redwater.netdb.router.http.ApiRequest").getDeclaredConstructors()[0];
        apiRequest.setAccessible(true);
        Constructor<?> inputLine = Class.forName("net.redwater.netdb.cli.api.TargetReader$Line$Valid")
                .getDeclaredConstructors()[0];
        inputLine.setAccessible(true);
        List<Object> samples = List.of(
                inputLine.newInstance(1L, target),
                service,
                clientKey,
                target,
                new LookupRequest(target, true),
                RouterIdentity.derive(crypto, seed),
                new RegisteredService(
                        service.address(),
                        new ServiceRecord(List.of(), Map.of()),
                        Optional.empty(),
                        HostRole.PRIMARY,
                        Optional.empty()),
                apiRequest.newInstance(target.toSecretText(), Map.of(), seed, null, null));

        assertThat(samples).allSatisfy(sample -> assertHasNoSecret(sample.toString()));
        assertThat(CLASSES.stream()
                        .filter(type -> hasOwnToString(type)
                                && type.getFields().stream().anyMatch(SecretDisclosureTest::isSecret))
                        .map(JavaClass::getName))
                .contains(AuthorizedAddress.class.getName(), RegisteredService.class.getName())
                .isSubsetOf(samples.stream()
                        .map(sample -> sample.getClass().getName())
                        .toList());
    }

    @Test
    void errorsDoNotRepeatASecretThatIsGivenAsTheWrongArgument(@TempDir Path directory) throws IOException {
        String keyText = "netdb-service-key:1:" + HexFormat.of().formatHex(seed) + ":00000000";
        Path file = Files.writeString(directory.resolve("key"), keyText + "\n");
        for (CommandResult result : List.of(
                runCommand("lookup", "--json", "--data-dir", directory, service.address(), clientKey.text()),
                runCommand("lookup", "--data-dir", directory, target.toSecretText() + "a"),
                runCommand("lookup", "--data-dir", directory, clientKey.text()),
                runCommand("lookup", "--data-dir", directory, "--client-key", clientKey.text(), service.address()),
                runCommand("lookup", "--data-dir", directory, "--client-key", file, service.address()),
                runCommand("service", "withdraw", "--data-dir", directory, target.toSecretText()),
                runCommand("withdraw", "--data-dir", directory, "--key", keyText),
                runCommand("withdraw", "--data-dir", directory, "--key", file))) {
            result.assertBadInput("netdb ");
            assertHasNoSecret(result.stdout() + result.stderr());
        }
    }

    private void assertHasNoSecret(String text) {
        assertThat(text)
                .doesNotContainIgnoringCase(
                        clientKey.text(),
                        service.address().toString(),
                        Long.toString(service.address().secretHigh()),
                        HexFormat.of().formatHex(seed),
                        Arrays.toString(seed));
    }

    /** The compiler generates a record's {@code toString} as a final method. */
    private static boolean hasOwnToString(JavaClass type) {
        return type.tryGetMethod("toString")
                .filter(method -> !type.isRecord() || !method.getModifiers().contains(JavaModifier.FINAL))
                .isPresent();
    }

    private static boolean isPrintableSecret(JavaField field) {
        return !field.getModifiers().contains(JavaModifier.STATIC)
                && field.getType().getAllInvolvedRawTypes().stream()
                        .anyMatch(type -> ADDRESS_TYPES.contains(type.getName())
                                || (type.isEquivalentTo(String.class)
                                        && SECRET_TEXT_NAME
                                                .matcher(field.getName())
                                                .matches()));
    }

    private static boolean isSecret(JavaField field) {
        return isPrintableSecret(field)
                || field.getRawType().isEquivalentTo(ClientKey.class)
                || (field.getRawType().isArray()
                        && SECRET_BYTES_NAME.matcher(field.getName()).matches());
    }
}
