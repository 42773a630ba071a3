package dev.leasehold.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** The modules that each module may use. None may use testkit or benchmark. */
  private static final Map<String, List<String>> DEPENDENCIES_BY_MODULE =
      Map.ofEntries(
          Map.entry("protocol", List.of()),
          Map.entry("client", List.of()),
          Map.entry("transport", List.of("protocol")),
          Map.entry("script", List.of("protocol")),
          Map.entry("store", List.of("protocol", "transport")),
          Map.entry("gateway", List.of("protocol", "transport")),
          Map.entry("object", List.of("protocol", "script")),
          Map.entry("worker", List.of("protocol", "transport", "script", "object")),
          Map.entry("admin", List.of("protocol", "transport", "store", "script", "object")),
          Map.entry(
              "server",
              List.of(
                  "protocol",
                  "transport",
                  "store",
                  "gateway",
                  "script",
                  "object",
                  "worker",
                  "admin")),
          Map.entry(
              "cli",
              List.of(
                  "protocol",
                  "client",
                  "transport",
                  "store",
                  "gateway",
                  "script",
                  "object",
                  "admin",
                  "server")),
          Map.entry(
              "testkit",
              List.of(
                  "protocol",
                  "client",
                  "transport",
                  "store",
                  "gateway",
                  "script",
                  "object",
                  "worker",
                  "admin",
                  "cli")),
          Map.entry("benchmark", List.of("protocol", "client", "transport", "admin", "cli")));

  /** The code that the simulator runs. */
  private static final String[] PROTOCOL_LOGIC = {
    "dev.leasehold.protocol..",
    "dev.leasehold.transport",
    "dev.leasehold.transport.control",
    "dev.leasehold.store.group..",
    "dev.leasehold.store.shard..",
    "dev.leasehold.store.control..",
    "dev.leasehold.worker.executor..",
    "dev.leasehold.worker.lease..",
    "dev.leasehold.object..",
    "dev.leasehold.gateway.forwarding.."
  };

  private static final String TEST_DIRECTORY =
      ArchitectureTest.class.getProtectionDomain().getCodeSource().getLocation().getPath();

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains(TEST_DIRECTORY))
          .importPackages("dev.leasehold");

  @Test
  void modulesDependOnlyOnLowerModules() {
    DEPENDENCIES_BY_MODULE.forEach(
        (module, dependencies) ->
            noClasses()
                .that()
                .resideInAnyPackage(toPackagePatterns(List.of(module)))
                .should()
                .dependOnClassesThat(
                    resideInAPackage("dev.leasehold..")
                        .and(resideOutsideOfPackages(toPackagePatterns(List.of(module))))
                        .and(resideOutsideOfPackages(toPackagePatterns(dependencies))))
                .check(CLASSES));
  }

  @Test
  void everyClassBelongsToAModule() {
    classes()
        .should()
        .resideInAnyPackage(toPackagePatterns(DEPENDENCIES_BY_MODULE.keySet()))
        .check(CLASSES);
  }

  @Test
  void replicatedStateDoesNotDependOnLeaderState() {
    assertThat(CLASSES.containPackage("dev.leasehold.store.shard.leader")).isTrue();
    noClasses()
        .that()
        .resideInAPackage("dev.leasehold.store.shard.state..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.leasehold.store.shard.leader..")
        .check(CLASSES);
  }

  @Test
  void cliServesNoHttpRoutes() {
    noClasses()
        .that()
        .resideInAPackage("dev.leasehold.cli..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("dev.leasehold.gateway.http..", "io.netty..")
        .check(CLASSES);
  }

  @Test
  void protocolLogicPerformsNoIoAndStartsNoThread() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_LOGIC)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executors.class)
        .check(CLASSES);
  }

  @Test
  void protocolLogicReadsNoSystemClock() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_LOGIC)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  @Test
  void onlyStoreUsesRaftAndRocksDb() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.leasehold.store..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("com.alipay..", "org.rocksdb..")
        .check(CLASSES);
  }

  @Test
  void onlyScriptUsesGraal() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.leasehold.script..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.graalvm..", "com.oracle..")
        .check(CLASSES);
  }

  private static String[] toPackagePatterns(Collection<String> modules) {
    return modules.stream().map(module -> "dev.leasehold." + module + "..").toArray(String[]::new);
  }
}
