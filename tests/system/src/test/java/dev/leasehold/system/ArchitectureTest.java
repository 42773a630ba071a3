package dev.leasehold.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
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
    LayeredArchitecture modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        List.of(
            "protocol",
            "transport",
            "store",
            "script",
            "worker",
            "gateway",
            "client",
            "testkit",
            "cli")) {
      modules = modules.layer(module).definedBy("dev.leasehold." + module + "..");
    }
    modules
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("client")
        .mayNotAccessAnyLayer()
        .whereLayer("transport")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("script")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("store")
        .mayOnlyAccessLayers("protocol", "transport")
        .whereLayer("gateway")
        .mayOnlyAccessLayers("protocol", "transport")
        .whereLayer("worker")
        .mayOnlyAccessLayers("protocol", "transport", "script")
        .whereLayer("cli")
        .mayOnlyBeAccessedByLayers("testkit")
        .check(CLASSES);
  }

  @Test
  void operatorCodeDoesNotDependOnTestCode() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..testkit.cluster..",
            "..testkit.concurrent..",
            "..testkit.data..",
            "..cli.admin..",
            "..cli.cluster..",
            "..cli.data..",
            "..cli.node..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "..testkit.bench..",
            "..testkit.chaos..",
            "..testkit.history..",
            "..testkit.simulation..")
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
}
