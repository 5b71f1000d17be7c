package hometree;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchCondition;
import hometree.platform.LocalAccount;
import hometree.platform.Platform;
import hometree.platform.UserEnvironment;
import hometree.platform.UserService;
import hometree.store.KeySpace;
import hometree.store.LocalKey;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Linker;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** Each layer may depend only on those before it. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("model"),
          List.of("runtime", "codec"),
          List.of("store", "media"),
          List.of("index"),
          List.of("replica"),
          List.of("sync"),
          List.of("tree"),
          List.of("scan", "mount"),
          List.of("platform", "managed"),
          List.of("content"),
          List.of("transport", "backup", "upload"),
          List.of("node"),
          List.of("http"),
          List.of("webdav"),
          List.of("api"),
          List.of("relay"),
          List.of("cli"));

  private static final Set<String> NONDETERMINISTIC_METHODS =
      Set.of(
          "java.lang.System.currentTimeMillis",
          "java.lang.System.nanoTime",
          "java.lang.Math.random",
          "java.util.UUID.randomUUID");

  /** These neither start a thread nor wait for time to pass. */
  private static final Set<String> PASSIVE_THREAD_METHODS =
      Set.of("currentThread", "interrupt", "holdsLock");

  private static final Pattern PLATFORM_CONSTANT =
      Pattern.compile("os\\.(name|arch)|/(proc|sys|dev)/|unix:");

  private static final Pattern THREAD_SOURCE =
      Pattern.compile(
          "Thread\\.(<init>|ofPlatform|ofVirtual|startVirtualThread|setPriority)"
              + "|(Executors|.*ThreadPoolExecutor|ForkJoinPool)\\..*|Timer\\.<init>"
              + "|.*\\.(parallel|parallelStream|parallelSort|delayedExecutor)");

  private static final Pattern MACHINE_SIZE =
      Pattern.compile("Runtime\\.(.*Memory|availableProcessors)");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .withImportOption(location -> !location.contains("-tests.jar"))
          .withImportOption(location -> !location.contains("/hometree/harness/"))
          .importPackages("hometree");

  @Test
  void everyClassBelongsToALayer() {
    classes().should().resideInAnyPackage(getPackagePatterns(LAYERS)).check(PRODUCT);
  }

  @Test
  void layersDependOnlyOnEarlierLayers() {
    for (int index = 1; index < LAYERS.size(); index++) {
      noClasses()
          .that()
          .resideInAnyPackage(getPackagePatterns(LAYERS.subList(0, index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(getPackagePatterns(LAYERS.subList(index, LAYERS.size())))
          .check(PRODUCT);
    }
  }

  @Test
  void packagesOfALayerHaveNoCycle() {
    for (String layer : List.of("tree", "scan", "transport")) {
      slices().matching("hometree.(" + layer + "..)").should().beFreeOfCycles().check(PRODUCT);
    }
  }

  @Test
  void localKeysAreRegisteredAndDistinct() {
    assertThat(Stream.of(LocalKey.values()).map(key -> HexFormat.of().formatHex(key.getKey())))
        .doesNotHaveDuplicates();
    for (KeySpace space : List.of(KeySpace.SYNC, KeySpace.SCAN, KeySpace.CONTENT, KeySpace.NODE)) {
      // These two probe and clear a whole space.
      noClasses()
          .that()
          .haveNameNotMatching(".*\\.(LocalKey|KeySpace|BundleImport|StoreOpener)")
          .should()
          .accessField(KeySpace.class, space.name())
          .check(PRODUCT);
    }
  }

  @Test
  void platformIsUsedOnlyThroughItsInterface() {
    noClasses()
        .that()
        .resideOutsideOfPackage("hometree.platform..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("hometree.platform..")
                .and(not(resideInAPackage("hometree.platform.rocksdb")))
                .and(
                    not(
                        belongToAnyOf(
                            Platform.class,
                            LocalAccount.class,
                            UserService.class,
                            UserEnvironment.class))))
        .check(PRODUCT);
  }

  @Test
  void onlyThePlatformDependsOnTheOperatingSystem() {
    noClasses()
        .that()
        .resideOutsideOfPackage("hometree.platform..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("com.sun.security.auth..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Linker.class, ProcessBuilder.class, Process.class)
        .orShould(
            ArchCondition.from(
                DescribedPredicate.describe(
                    "contain a platform-specific constant", ArchitectureTest::hasPlatformConstant)))
        .check(PRODUCT);
  }

  @Test
  void replicationUsesNoSocketThreadOrClock() {
    noClasses()
        .that()
        .resideInAnyPackage("hometree.replica..", "hometree.sync..")
        .and()
        // The one class through which the system's clock is passed in.
        .doNotHaveSimpleName("Environment")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "javax.net..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.util\\.Timer|java\\.time\\.Clock"
                + "|java\\.util\\.concurrent\\.(Executors|.*ThreadPoolExecutor|ForkJoinPool)")
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "is nondeterministic", ArchitectureTest::isNondeterministic))
        .check(PRODUCT);
  }

  /** The command line and the mount are processes of their own, without a scheduler. */
  @Test
  void onlyTheRuntimeCreatesTheThreadsOfADevice() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "hometree.runtime", "hometree.cli..", "hometree.mount", "hometree.platform.fuse")
        .and()
        // Its thread is a shutdown hook.
        .doNotHaveSimpleName("UnicodeConsole")
        .and()
        // It uses a parallel stream, once, before anything else runs.
        .doNotHaveSimpleName("ImageReader")
        .should()
        .accessTargetWhere(describeTarget("creates a thread", THREAD_SOURCE))
        .check(PRODUCT);
  }

  @Test
  void onlyTheResourceBudgetReadsTheSizeOfTheMachine() {
    noClasses()
        .that()
        .doNotHaveSimpleName("ResourceBudget")
        .should()
        .accessTargetWhere(
            describeTarget("reads the memory size or the processor count", MACHINE_SIZE))
        .check(PRODUCT);
  }

  private static DescribedPredicate<JavaAccess<?>> describeTarget(
      String description, Pattern member) {
    return DescribedPredicate.describe(
        description,
        access ->
            member
                .matcher(access.getTargetOwner().getSimpleName() + "." + access.getName())
                .matches());
  }

  /** ArchUnit does not model string constants, so this searches the class file. */
  private static boolean hasPlatformConstant(JavaClass type) {
    try (InputStream classFile = type.getSource().orElseThrow().getUri().toURL().openStream()) {
      return PLATFORM_CONSTANT.matcher(new String(classFile.readAllBytes(), ISO_8859_1)).find();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    String owner = access.getTargetOwner().getName();
    return NONDETERMINISTIC_METHODS.contains(owner + "." + access.getName())
        || (owner.equals("java.lang.Thread") && !PASSIVE_THREAD_METHODS.contains(access.getName()))
        || (owner.equals("java.util.concurrent.CompletableFuture")
            && access.getName().endsWith("Async")
            && !access.getTarget().getFullName().endsWith("Executor)"))
        || (owner.startsWith("java.time.") && access.getName().equals("now"));
  }

  private static String[] getPackagePatterns(List<List<String>> layers) {
    return layers.stream()
        .flatMap(List::stream)
        .map(name -> "hometree." + name + "..")
        .toArray(String[]::new);
  }
}
