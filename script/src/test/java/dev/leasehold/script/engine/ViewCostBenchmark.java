package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.view.ViewEvaluation;
import dev.leasehold.script.view.ViewEvaluator;
import dev.leasehold.script.view.ViewValue;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Prints the thread CPU time, in microseconds, that one changed member costs a view of 10, 500 and
 * 10,000 members: to run the view if it is outdated, and to build its value and patch.
 */
public final class ViewCostBenchmark {
  private static final long DURATION_NANOS = 1_500_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final String SOURCE =
      """
      export default defineObject({
        init() {
          const state = { object: {}, array: [], map: new SortedMap() };
          for (let index = 0; index < SIZE; index++) {
            state.array.push({ name: `Name ${index}`, score: 0 });
            state.object[`player/${index}`] = { ...state.array[index] };
            state.map.set(`player/${index}`, { ...state.array[index] });
          }
          return state;
        },
        methods: {
          addScore({ state }) {
            const index = Math.floor(Math.random() * SIZE);
            state.array[index].score++;
            state.object[`player/${index}`].score++;
            state.map.get(`player/${index}`).score++;
          },
        },
        views: {
          object: ({ state }) => state.object,
          array: ({ state }) => state.array,
          map: ({ state }) => state.map,
          computed: ({ state }) => state.array.map(({ name, score }) => ({ name, score })),
        },
      });
      """;

  private ViewCostBenchmark() {}

  public static void main(String[] arguments) {
    for (int size : List.of(10, 500, 10_000)) {
      GraalRelease release =
          (GraalRelease) TestObject.compile("const SIZE = " + size + ";\n" + SOURCE);
      TestObject object = new TestObject(release, ReloadMode.NEVER);
      for (String view : release.findType("test").manifest.views()) {
        System.out.printf("%s of %d: %s%n", view, size, measureView(object, view));
      }
    }
  }

  private static String measureView(TestObject object, String view) {
    List<Long> runNanos = new ArrayList<>();
    List<Long> patchNanos = new ArrayList<>();
    try (ViewEvaluator evaluator = object.instance.openViewEvaluator()) {
      Supplier<StepResult> runView = () -> object.start(HandlerKind.QUERY, view, "{}");
      ViewEvaluation evaluation = evaluator.evaluateView(runView);
      ViewValue value = evaluator.getValue(evaluation);
      for (long endNanos = System.nanoTime() + DURATION_NANOS; System.nanoTime() < endNanos; ) {
        object.call("addScore");
        long startNanos = THREADS.getCurrentThreadCpuTime();
        evaluation =
            evaluator.isOutdated(evaluation) ? evaluator.evaluateView(runView) : evaluation;
        evaluator.forgetChanges();
        long evaluatedNanos = THREADS.getCurrentThreadCpuTime();
        ViewValue previous = value;
        value = evaluator.getValue(evaluation);
        requireNonNull(value.createPatch(previous));
        runNanos.add(evaluatedNanos - startNanos);
        patchNanos.add(THREADS.getCurrentThreadCpuTime() - evaluatedNanos);
      }
    }
    return "run %.1f, patch %.1f".formatted(getMedianMicros(runNanos), getMedianMicros(patchNanos));
  }

  private static double getMedianMicros(List<Long> samples) {
    return samples.stream().sorted().toList().get(samples.size() / 2) / 1e3;
  }
}
