package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.js.nodes.access.GetIteratorNode;
import com.oracle.truffle.js.nodes.access.IteratorCloseNode;
import com.oracle.truffle.js.runtime.Errors;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.objects.IteratorRecord;
import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.graal.ArrayBuilder;
import dev.leasehold.script.graal.Execution;
import dev.leasehold.script.graal.Realm;
import org.jspecify.annotations.Nullable;

/**
 * One run through an iterable, for a loop, a spread or an array pattern. A plain array is read by
 * index.
 */
public final class Iteration {
  private final Protocol protocol;
  private final Object iterable;

  /** Null for a plain array. */
  private final @Nullable IteratorRecord iterator;

  private int index;
  private boolean isDone;

  /** The caches that all iterations in a realm share. */
  record Protocol(
      Realm realm,
      GetIteratorNode opener,
      IteratorCloseNode closer,
      CallSite next,
      PropertyReader done,
      PropertyReader value) {
    Protocol(Realm realm) {
      this(
          realm,
          realm.adoptNode(GetIteratorNode.create()),
          realm.adoptNode(IteratorCloseNode.create(realm.context)),
          new CallSite(realm, "The iterator's next"),
          new PropertyReader(realm, "done"),
          new PropertyReader(realm, "value"));
    }
  }

  Iteration(Protocol protocol, Object iterable) {
    this.protocol = protocol;
    this.iterable = iterable;
    iterator =
        protocol.realm.isPlainArray(iterable)
            ? null
            : protocol.opener.execute(protocol.opener, iterable);
  }

  /** Returns null at the end. */
  public @Nullable Object readNext() {
    if (iterator != null) {
      return advanceIterator(iterator, true);
    }
    JSArrayObject array = (JSArrayObject) iterable;
    isDone = isDone || index >= JSArray.arrayGetLength(array);
    return isDone ? null : protocol.realm.getElement(array, index++);
  }

  /** Serves an elision in an array pattern, which does not read the iterator's value. */
  public void skipNext() {
    if (iterator != null) {
      advanceIterator(iterator, false);
    } else {
      readNext();
    }
  }

  public void addRemaining(ArrayBuilder builder) {
    for (Object value = readNext(); value != null; value = readNext()) {
      Execution.checkStopped(protocol.realm);
      builder.add(value);
    }
  }

  public Object readRemaining() {
    ArrayBuilder builder = new ArrayBuilder();
    addRemaining(builder);
    return builder.build(protocol.realm);
  }

  /**
   * Calls the iterator's {@code return} unless it has ended. If {@code completion} is an exception,
   * errors of that call are ignored.
   */
  public void close(@Nullable Object completion) {
    if (iterator == null || isDone) {
      return;
    }
    if (completion instanceof Throwable) {
      protocol.closer.executeAbrupt(iterator.getIterator());
    } else {
      protocol.closer.executeVoid(iterator.getIterator());
    }
  }

  private @Nullable Object advanceIterator(IteratorRecord record, boolean readsValue) {
    if (isDone) {
      return null;
    }
    isDone = true; // An iterator that throws is not closed.
    Object method = record.getNextMethod();
    Object result =
        protocol.next.resolve(method).call(method, record.getIterator(), null, null, null, null);
    if (!(result instanceof JSObject)) {
      throw Errors.createTypeErrorIterResultNotAnObject(result, null);
    } else if (Operators.toBoolean(protocol.done.read(result))) {
      return null;
    }
    Object value = readsValue ? protocol.value.read(result) : result;
    isDone = false;
    return value;
  }
}
