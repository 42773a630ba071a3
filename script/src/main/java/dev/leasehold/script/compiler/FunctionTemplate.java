package dev.leasehold.script.compiler;

import com.oracle.truffle.api.source.Source;
import dev.leasehold.script.compiler.runtime.ClosureFactory;
import dev.leasehold.script.compiler.runtime.CompiledCode;
import dev.leasehold.script.graal.ScriptErrors;
import java.util.Arrays;
import java.util.List;

/**
 * A compiled function that is not bound to a realm yet. {@code start} and {@code length} locate it
 * in its module's source.
 */
record FunctionTemplate(
    GeneratedClass generatedClass,
    List<Emitter.Field> fields,
    ClosureFactory.Signature signature,
    int start,
    int length) {
  CompiledCode link(Linkage linkage) {
    Object[] values = new Object[fields.size()];
    Arrays.setAll(values, index -> fields.get(index).initializer().apply(linkage));
    Source source = linkage.source();
    return generatedClass.createInstance(
        linkage.operators(),
        new ScriptErrors.Frame(signature.name(), source.getName(), source.getLineNumber(start)),
        values);
  }

  ClosureFactory linkNested(Linkage linkage) {
    return new ClosureFactory(
        linkage.getRealm(),
        signature,
        linkage.source().createSection(start, length),
        link(linkage));
  }
}
