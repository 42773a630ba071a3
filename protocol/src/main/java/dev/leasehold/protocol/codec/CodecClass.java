package dev.leasehold.protocol.codec;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the hidden {@link ValueCodec} class of one type. The codecs that it calls are constants of
 * the class, so the JIT compiler binds those calls statically.
 */
final class CodecClass {
  /** The local variable with the {@link ByteWriter} or {@link ByteReader}. */
  static final int STREAM_SLOT = 1;

  /** The local variable with the value to write. */
  static final int VALUE_SLOT = 2;

  static final ClassDesc WRITER = describeClass(ByteWriter.class);
  static final ClassDesc READER = describeClass(ByteReader.class);
  private static final ClassDesc CODEC = describeClass(ValueCodec.class);
  private static final MethodTypeDesc WRITE =
      describeMethod(void.class, ByteWriter.class, Object.class);
  private static final MethodTypeDesc READ = describeMethod(Object.class, ByteReader.class);

  private final List<Object> constants = new ArrayList<>();

  /** Defines the class beside {@code type}, and returns its only instance. */
  ValueCodec defineCodec(
      Class<?> type, Consumer<CodeBuilder> writeBody, Consumer<CodeBuilder> readBody) {
    byte[] classBytes =
        ClassFile.of()
            .build(
                ClassDesc.of(type.getName() + "$Codec"),
                builder ->
                    builder
                        .withSuperclass(CODEC)
                        .withMethodBody(
                            ConstantDescs.INIT_NAME,
                            ConstantDescs.MTD_void,
                            ClassFile.ACC_PUBLIC,
                            CodecClass::emitConstructor)
                        .withMethodBody("write", WRITE, ClassFile.ACC_PUBLIC, writeBody)
                        .withMethodBody("read", READ, ClassFile.ACC_PUBLIC, readBody));
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClassWithClassData(
              classBytes, constants, true, MethodHandles.Lookup.ClassOption.NESTMATE)
          .lookupClass()
          .asSubclass(ValueCodec.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException error) {
      throw new IllegalArgumentException("Cannot derive a codec for " + type, error);
    }
  }

  private static void emitConstructor(CodeBuilder code) {
    code.aload(0).invokespecial(CODEC, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void).return_();
  }

  /** Writes the reference in the local variable {@code slot} with {@code codec}. */
  void emitWriteCall(CodeBuilder code, ValueCodec codec, int slot) {
    loadConstant(code, CODEC, codec);
    code.aload(STREAM_SLOT).aload(slot).invokevirtual(CODEC, "write", WRITE);
  }

  /** Pushes what {@code codec} reads, as an {@code Object}. */
  void emitReadCall(CodeBuilder code, ValueCodec codec) {
    loadConstant(code, CODEC, codec);
    code.aload(STREAM_SLOT).invokevirtual(CODEC, "read", READ);
  }

  @SuppressWarnings("ReferenceEquality") // Equal constants may have different types.
  void loadConstant(CodeBuilder code, ClassDesc type, @Nullable Object value) {
    if (value == null) {
      code.aconst_null();
      return;
    }
    int index = 0;
    while (index < constants.size() && constants.get(index) != value) {
      index++;
    }
    if (index == constants.size()) {
      constants.add(value);
    }
    code.ldc(
        DynamicConstantDesc.ofNamed(
            ConstantDescs.BSM_CLASS_DATA_AT, ConstantDescs.DEFAULT_NAME, type, index));
  }

  static MethodTypeDesc describeMethod(Class<?> returnType, Class<?>... parameterTypes) {
    return MethodType.methodType(returnType, parameterTypes).describeConstable().orElseThrow();
  }

  static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
