package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.index.BulkSend;
import dev.leasehold.protocol.index.IndexKey;
import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.graal.NativeFunction;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code ctx.find} and {@code ctx.sendToType}. */
final class IndexFunctions {
  private static final List<String> FIND_OPTIONS =
      List.of("prefix", "from", "to", "reverse", "limit", "cursor");
  private static final List<String> SEND_OPTIONS = List.of("ratePerSecond");

  private IndexFunctions() {}

  static void define(Realm realm, JSObject context, Supplier<Step> steps) {
    realm.defineFunction(context, "find", arguments -> beginFind(steps.get(), arguments));
    realm.defineFunction(context, "sendToType", arguments -> beginBulkSend(steps.get(), arguments));
  }

  /** A key that is not an array has one part. */
  static Object[] listParts(String name, Object key) {
    return Values.isArray(key)
        ? Values.requireArray(name, key, IndexKey.MAX_PART_COUNT)
        : new Object[] {key};
  }

  /** Returns what {@link IndexKey#writePart} takes. {@code undefined} counts as null. */
  static @Nullable Object convertPart(String name, Object part) {
    if ((part instanceof Number number && Double.isFinite(number.doubleValue()))
        || part instanceof Boolean) {
      return part;
    }
    String text = Values.asString(part);
    if (text == null && !Values.isAbsent(part)) {
      throw Values.createTypeError(
          name
              + " can have only null, booleans, finite numbers and strings, but has "
              + Values.describe(part));
    }
    return text;
  }

  private static Object beginFind(Step step, NativeFunction.Arguments arguments) {
    step.requireSuspendable("ctx.find", true);
    String type = Values.requireString("type", arguments.get(0));
    String indexName = Values.requireString("index", arguments.get(1));
    IndexQuery.Options options = readFindOptions(readOptions(arguments.get(2), FIND_OPTIONS));
    IndexQuery query;
    try {
      query =
          indexName.equals(BulkSend.ID_INDEX) && BulkSend.isJobId(step.instance.objectId)
              ? IndexQuery.createScan(
                  new IndexQuery.TypeScan(type, step.instance.objectId), options)
              : IndexQuery.create(type, requireIndex(step, type, indexName), options);
    } catch (IllegalArgumentException error) {
      throw Values.createRangeError(String.valueOf(error.getMessage()));
    }
    int index = step.continuation.operations.size();
    step.hostAccess.addEffect(
        1,
        query.from().length + query.to().length,
        ContextObject.computeHash(query.limit(), query.name(), query.from()),
        host -> host.find(step.handler.id, index, query));
    step.hostAccess.countSleep();
    return step.continuation.addCall(Continuation.Operation.Kind.FIND, type, indexName).promise;
  }

  private static IndexManifest requireIndex(Step step, String type, String indexName) {
    TypeManifest manifest = step.release.getRelease().manifest().findType(type);
    IndexManifest index = manifest == null ? null : manifest.findIndex(indexName);
    if (index == null) {
      throw Values.createTypeError(
          manifest == null
              ? "There is no type " + type
              : "The type " + type + " has no index " + indexName);
    }
    return index;
  }

  /** Refuses unknown names, because a misspelled bound would select the wrong objects. */
  private static Map<String, Object> readOptions(Object value, List<String> names) {
    Map<String, Object> options = Values.getProperties(Values.requireOptions(value));
    for (String name : options.keySet()) {
      if (!names.contains(name)) {
        throw Values.createTypeError(
            "Unknown option \"" + name + "\"; expected " + String.join(", ", names));
      }
    }
    options.values().removeIf(Values::isAbsent);
    return options;
  }

  private static IndexQuery.Options readFindOptions(Map<String, Object> options) {
    Object limit = options.getOrDefault("limit", IndexQuery.DEFAULT_LIMIT);
    if (!Values.isInteger(limit, Integer.MAX_VALUE)) {
      throw Values.createRangeError(
          "limit must be an integer from 1 to %d, but is %s"
              .formatted(IndexQuery.MAX_LIMIT, Values.describe(limit)));
    }
    return new IndexQuery.Options(
        readBound(options, "prefix"),
        readBound(options, "from"),
        readBound(options, "to"),
        JSRuntime.toBoolean(options.getOrDefault("reverse", false)),
        ((Number) limit).intValue(),
        Values.requireOptionalString("cursor", options.getOrDefault("cursor", Values.UNDEFINED)));
  }

  private static @Nullable List<?> readBound(Map<String, Object> options, String name) {
    Object bound = options.get(name);
    if (bound == null) {
      return null;
    }
    List<@Nullable Object> parts = new ArrayList<>();
    for (Object part : listParts(name, bound)) {
      parts.add(convertPart(name, part));
    }
    return parts;
  }

  private static Object beginBulkSend(Step step, NativeFunction.Arguments arguments) {
    step.requireWritable("ctx.sendToType");
    Object rate = readOptions(arguments.get(3), SEND_OPTIONS).get("ratePerSecond");
    if (rate != null
        && (!Values.isInteger(rate, BulkSend.MAX_RATE_PER_SECOND)
            || ((Number) rate).longValue() == 0)) {
      throw Values.createRangeError(
          "ratePerSecond must be an integer from 1 to %d, but is %s"
              .formatted(BulkSend.MAX_RATE_PER_SECOND, Values.describe(rate)));
    }
    BulkSend send =
        new BulkSend(
            Values.requireString("type", arguments.get(0)),
            Values.requireString("method", arguments.get(1)),
            new String(
                ContextObject.encodeArguments(step, arguments.get(2), BulkSend.MAX_ARGUMENT_BYTES),
                UTF_8),
            step.instance.objectId,
            rate == null ? 0 : ((Number) rate).longValue());
    String error = send.findError(step.release.getRelease().manifest());
    if (error != null) {
      throw Values.createTypeError(error);
    }
    String jobId =
        BulkSend.getJobId(
            CallIds.createUuidV7(
                step.getTimeMillis(),
                new SplittableRandom(step.hostAccess.observeSample(ScriptHost::nextRandomSeed))));
    byte[] json = send.encodeStart();
    step.hostAccess.addEffect(
        1,
        json.length,
        ContextObject.computeHash(0, jobId, json),
        host -> host.send(List.of(jobId), BulkSend.START_METHOD, json));
    return Values.fromString(jobId);
  }
}
