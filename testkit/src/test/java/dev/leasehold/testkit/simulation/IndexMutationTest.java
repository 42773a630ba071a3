package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Plants defects that the checks of {@link IndexSimulation} must detect. */
class IndexMutationTest {
  private static final int MAX_SEED = 12;

  @TempDir Path classDirectory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          a checkpoint keeps outdated rows # twice|differs|lacks # store/shard/state/IndexKeyTable # deletedRows.forEach(writer::delete); # ''
          an incomplete index answers # lacks revision # store/shard/leader/IndexReader # state.indexes.isComplete(read.query().indexId()) # true
          a bulk send misses unsaved objects # has reached \\S+ 0 times # store/shard/leader/TypeScans # page.objectIds().forEach( # page.objectIds().stream().filter(id -> view.get(("H" + id).getBytes(UTF_8)) != null).forEach(
          a bulk send repeats its cursor # has reached \\S+ 2 times # store/shard/leader/TypeScans # from.length), from.length); # from.length), from.length - (from.length == 0 ? 0 : 1));
          """)
  void detectsDefect(
      String description, String expectedMessage, String classPath, String rule, String defect)
      throws Exception {
    Path sourceFile =
        Path.of(
            System.getProperty("leasehold.home"),
            "store/src/main/java/dev/leasehold",
            classPath + ".java");
    var loader = new MutantClassLoader(sourceFile, Map.of(rule, defect), classDirectory);
    Class<?> simulation = loader.loadClass(IndexSimulation.class.getName());
    assertThatThrownBy(
            () ->
                ReflectionSupport.invokeMethod(
                    ReflectionSupport.findMethod(simulation, "runSeeds", int.class).orElseThrow(),
                    null,
                    MAX_SEED))
        .hasMessageFindingMatch(expectedMessage);
  }
}
