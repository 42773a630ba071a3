package dev.leasehold.script.compiler;

import static java.lang.invoke.MethodType.methodType;

import dev.leasehold.script.compiler.runtime.CompiledCode;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.graal.ScriptErrors;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;

/**
 * A hidden subclass of {@link CompiledCode}. Functions with the same name and bytecode share it, so
 * the machine code of an unchanged function survives a hot swap. The JVM unloads it when no release
 * uses it.
 *
 * @param key keeps the cache entry alive
 */
record GeneratedClass(Key key, MethodHandle constructor) {
  static final ClassDesc NAME =
      ClassDesc.of(GeneratedClass.class.getPackageName(), "ScriptFunction");
  static final MethodType CONSTRUCTOR_TYPE =
      methodType(void.class, Operators.class, ScriptErrors.Frame.class, Object[].class);
  private static final WeakCache<Key, GeneratedClass> CACHE = new WeakCache<>();

  /** The name keeps unrelated functions from sharing the JVM's type profiles. */
  record Key(String functionName, ByteBuffer bytecode) {}

  static GeneratedClass getOrDefine(String functionName, byte[] bytecode) {
    return CACHE.getOrCreate(
        new Key(functionName, ByteBuffer.wrap(bytecode)),
        key -> {
          try {
            MethodHandles.Lookup lookup = MethodHandles.lookup().defineHiddenClass(bytecode, true);
            return new GeneratedClass(
                key,
                lookup
                    .findConstructor(lookup.lookupClass(), CONSTRUCTOR_TYPE)
                    .asType(CONSTRUCTOR_TYPE.changeReturnType(CompiledCode.class)));
          } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("Cannot define the class of " + functionName, error);
          }
        });
  }

  CompiledCode createInstance(
      Operators operators, ScriptErrors.Frame definition, Object[] fieldValues) {
    try {
      return (CompiledCode) constructor.invokeExact(operators, definition, fieldValues);
    } catch (Throwable error) {
      throw new IllegalStateException("Cannot instantiate the class of " + key.functionName, error);
    }
  }
}
