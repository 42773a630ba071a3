package dev.leasehold.protocol.codec;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Generates the codec class of a record: one call per component, to the byte stream or to the
 * component's codec.
 */
final class RecordCodecGenerator {
  private static final Map<Class<?>, String> SCALAR_NAMES =
      Map.of(
          int.class,
          "Int",
          long.class,
          "Long",
          boolean.class,
          "Boolean",
          double.class,
          "Double",
          String.class,
          "String",
          byte[].class,
          "Bytes");
  private static final ClassDesc CODEC = describeClass(ValueCodec.class);
  private static final ClassDesc WRITER = describeClass(ByteWriter.class);
  private static final ClassDesc READER = describeClass(ByteReader.class);
  private static final MethodTypeDesc WRITE =
      MethodTypeDesc.of(ConstantDescs.CD_void, WRITER, ConstantDescs.CD_Object);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(ConstantDescs.CD_Object, READER);

  private RecordCodecGenerator() {}

  /** {@code componentCodecs} has one element for each component of {@code type}. */
  static ValueCodec generateCodec(Class<?> type, List<ValueCodec> componentCodecs) {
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
                            RecordCodecGenerator::emitConstructor)
                        .withMethodBody(
                            "write", WRITE, ClassFile.ACC_PUBLIC, code -> emitWrite(code, type))
                        .withMethodBody(
                            "read", READ, ClassFile.ACC_PUBLIC, code -> emitRead(code, type)));
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClassWithClassData(
              classBytes, componentCodecs, true, MethodHandles.Lookup.ClassOption.NESTMATE)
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

  private static void emitWrite(CodeBuilder code, Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    for (int index = 0; index < components.length; index++) {
      ClassDesc componentType = describeClass(components[index].getType());
      String scalarName = findScalarName(components[index]);
      if (scalarName == null) {
        loadComponentCodec(code, index);
      }
      code.aload(1)
          .aload(2)
          .checkcast(describeClass(type))
          .invokevirtual(
              describeClass(type), components[index].getName(), MethodTypeDesc.of(componentType));
      if (scalarName == null) {
        code.invokevirtual(CODEC, "write", WRITE);
      } else {
        code.invokevirtual(
            WRITER, "write" + scalarName, MethodTypeDesc.of(ConstantDescs.CD_void, componentType));
      }
    }
    code.return_();
  }

  private static void emitRead(CodeBuilder code, Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    List<ClassDesc> componentTypes =
        Arrays.stream(components).map(component -> describeClass(component.getType())).toList();
    code.new_(describeClass(type)).dup();
    for (int index = 0; index < components.length; index++) {
      String scalarName = findScalarName(components[index]);
      if (scalarName == null) {
        loadComponentCodec(code, index);
        code.aload(1).invokevirtual(CODEC, "read", READ).checkcast(componentTypes.get(index));
      } else {
        code.aload(1)
            .invokevirtual(
                READER, "read" + scalarName, MethodTypeDesc.of(componentTypes.get(index)));
      }
    }
    code.invokespecial(
            describeClass(type),
            ConstantDescs.INIT_NAME,
            MethodTypeDesc.of(ConstantDescs.CD_void, componentTypes))
        .areturn();
  }

  private static void loadComponentCodec(CodeBuilder code, int index) {
    code.ldc(
        DynamicConstantDesc.ofNamed(
            ConstantDescs.BSM_CLASS_DATA_AT, ConstantDescs.DEFAULT_NAME, CODEC, index));
  }

  private static @Nullable String findScalarName(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class)
        ? null
        : SCALAR_NAMES.get(component.getType());
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
