package dev.leasehold.script.engine;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.graal.NativeFunction;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The Java parts of {@code Date}, {@code Math.random}, {@code crypto}, {@code Symbol.for}, {@code
 * console} and {@code refuse}.
 */
final class RuntimeFunctions {
  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  private RuntimeFunctions() {}

  static void define(
      Realm realm,
      JSObject natives,
      Supplier<Step> steps,
      BooleanSupplier isInStep,
      long loadTimeMillis) {
    SplittableRandom loadRandom = new SplittableRandom(loadTimeMillis);
    realm.defineFunction(
        natives,
        "isConstantSymbolKey",
        arguments ->
            !isInStep.getAsBoolean()
                || isConstantSymbolKey(steps.get().release, (TruffleString) arguments.get(0)));
    realm.defineFunction(
        natives,
        "now",
        _ ->
            Values.fromLong(
                isInStep.getAsBoolean() ? steps.get().getTimeMillis() : loadTimeMillis));
    realm.defineFunction(
        natives,
        "random",
        _ -> isInStep.getAsBoolean() ? steps.get().generateRandom() : loadRandom.nextDouble());
    realm.defineFunction(
        natives,
        "getSixRandomBytes",
        _ ->
            Values.fromLong(
                isInStep.getAsBoolean()
                    ? observeSecureBits(steps.get())
                    : loadRandom.nextLong() >>> 16));
    realm.defineFunction(
        natives,
        "recordRefusal",
        arguments -> {
          if (isInStep.getAsBoolean()) {
            steps.get().recordRefusal();
          }
          if (Values.isAbsent(arguments.get(0))) {
            return Values.UNDEFINED;
          }
          Step step = steps.get();
          return step.release.json.parse(
              step.stringify("details", arguments.get(0), Failures.MAX_DETAILS_BYTES));
        });
    for (String level : List.of("debug", "info", "warn", "error")) {
      realm.defineFunction(
          natives,
          level,
          arguments -> {
            if (isInStep.getAsBoolean()) {
              logValues(steps.get(), level, arguments);
            }
            return Values.UNDEFINED;
          });
    }
  }

  /** Formats in replay too, because a {@code toJSON} method may change the handler's variables. */
  private static void logValues(Step step, String level, NativeFunction.Arguments arguments) {
    List<String> parts = new ArrayList<>();
    for (Object argument : arguments.toArray()) {
      parts.add(step.release.failures.formatValue(argument));
    }
    step.hostAccess.log(level, String.join(" ", parts));
  }

  private static boolean isConstantSymbolKey(GraalRelease release, TruffleString key) {
    return release.realm.context.getSymbolRegistry().containsKey(key)
        || release.getRelease().sources().values().stream()
            .anyMatch(source -> source.contains(key.toString()));
  }

  /** Returns 48 bits. Unlike those of {@code Math.random}, they do not follow from a seed. */
  private static long observeSecureBits(Step step) {
    return step.observeSample(
        host ->
            (step.release.isDeterministic() ? host.nextRandomSeed() : SECURE_RANDOM.nextLong())
                >>> 16);
  }
}
