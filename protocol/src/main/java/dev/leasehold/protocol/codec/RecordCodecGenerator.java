package dev.leasehold.protocol.codec;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final int ADDED_COUNT_SLOT = 3;

  private RecordCodecGenerator() {}

  /** {@code componentCodecs} has one element for each component of {@code layout}. */
  static ValueCodec generateCodec(RecordLayout layout, List<ValueCodec> componentCodecs) {
    Class<?> type = layout.type();
    List<@Nullable Object> classData = new ArrayList<>(componentCodecs);
    for (RecordComponent component : layout.getAddedComponents()) {
      classData.add(RecordLayout.getDefaultValue(component));
    }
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
                            "write", WRITE, ClassFile.ACC_PUBLIC, code -> emitWrite(code, layout))
                        .withMethodBody(
                            "read", READ, ClassFile.ACC_PUBLIC, code -> emitRead(code, layout)));
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClassWithClassData(
              classBytes, classData, true, MethodHandles.Lookup.ClassOption.NESTMATE)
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

  private static void emitWrite(CodeBuilder code, RecordLayout layout) {
    if (!layout.getAddedComponents().isEmpty()) {
      emitMarkerWrite(code, layout);
    }
    for (int index = 0; index < layout.components().size(); index++) {
      if (index >= layout.originalCount()) {
        code.iload(ADDED_COUNT_SLOT)
            .loadConstant(index - layout.originalCount())
            .ifThen(Opcode.IF_ICMPEQ, CodeBuilder::return_);
      }
      RecordComponent component = layout.components().get(index);
      String scalarName = findScalarName(component);
      if (scalarName == null) {
        loadClassData(code, CODEC, index);
      }
      loadComponent(code.aload(1), component);
      if (scalarName == null) {
        code.invokevirtual(CODEC, "write", WRITE);
      } else {
        code.invokevirtual(
            WRITER, "write" + scalarName, describeMethod(void.class, component.getType()));
      }
    }
    code.return_();
  }

  /** Leaves the number of added components to write in {@link #ADDED_COUNT_SLOT}. */
  private static void emitMarkerWrite(CodeBuilder code, RecordLayout layout) {
    code.iconst_0().istore(ADDED_COUNT_SLOT);
    for (int index = layout.originalCount(); index < layout.components().size(); index++) {
      RecordComponent component = layout.components().get(index);
      Label next = code.newLabel();
      loadComponent(code, component);
      loadDefaultValue(code, layout, index);
      switch (TypeKind.from(component.getType())) {
        case LONG -> code.lcmp().ifeq(next);
        case DOUBLE ->
            code.invokestatic(
                    ConstantDescs.CD_Double,
                    "compare",
                    describeMethod(int.class, double.class, double.class))
                .ifeq(next);
        case REFERENCE ->
            code.invokestatic(
                    describeClass(Objects.class),
                    "deepEquals",
                    describeMethod(boolean.class, Object.class, Object.class))
                .ifne(next);
        default -> code.if_icmpeq(next);
      }
      code.loadConstant(index - layout.originalCount() + 1)
          .istore(ADDED_COUNT_SLOT)
          .labelBinding(next);
    }
    code.aload(1)
        .loadConstant(layout.getHeight())
        .iload(ADDED_COUNT_SLOT)
        .invokevirtual(WRITER, "writeAddedCount", describeMethod(void.class, int.class, int.class));
  }

  private static void emitRead(CodeBuilder code, RecordLayout layout) {
    if (!layout.getAddedComponents().isEmpty()) {
      code.aload(1)
          .loadConstant(layout.getHeight())
          .loadConstant(layout.getAddedComponents().size())
          .invokevirtual(READER, "readAddedCount", describeMethod(int.class, int.class, int.class))
          .istore(ADDED_COUNT_SLOT);
    }
    code.new_(describeClass(layout.type())).dup();
    for (int index = 0; index < layout.components().size(); index++) {
      if (index < layout.originalCount()) {
        emitComponentRead(code, layout, index);
      } else {
        emitAddedComponentRead(code, layout, index);
      }
    }
    Class<?>[] componentTypes =
        layout.components().stream().map(RecordComponent::getType).toArray(Class<?>[]::new);
    code.invokespecial(
            describeClass(layout.type()),
            ConstantDescs.INIT_NAME,
            describeMethod(void.class, componentTypes))
        .areturn();
  }

  private static void emitAddedComponentRead(CodeBuilder code, RecordLayout layout, int index) {
    code.iload(ADDED_COUNT_SLOT)
        .loadConstant(index - layout.originalCount())
        .ifThenElse(
            Opcode.IF_ICMPGT,
            block -> emitComponentRead(block, layout, index),
            block -> loadDefaultValue(block, layout, index));
  }

  private static void emitComponentRead(CodeBuilder code, RecordLayout layout, int index) {
    RecordComponent component = layout.components().get(index);
    String scalarName = findScalarName(component);
    if (scalarName == null) {
      loadClassData(code, CODEC, index);
      code.aload(1)
          .invokevirtual(CODEC, "read", READ)
          .checkcast(describeClass(component.getType()));
    } else {
      code.aload(1).invokevirtual(READER, "read" + scalarName, describeMethod(component.getType()));
    }
  }

  private static void loadComponent(CodeBuilder code, RecordComponent component) {
    ClassDesc owner = describeClass(component.getDeclaringRecord());
    code.aload(2)
        .checkcast(owner)
        .invokevirtual(owner, component.getName(), describeMethod(component.getType()));
  }

  private static void loadDefaultValue(CodeBuilder code, RecordLayout layout, int index) {
    Class<?> type = layout.components().get(index).getType();
    switch (TypeKind.from(type)) {
      case LONG -> code.lconst_0();
      case DOUBLE -> code.dconst_0();
      case REFERENCE ->
          loadClassData(
              code,
              describeClass(type),
              layout.components().size() + index - layout.originalCount());
      default -> code.iconst_0();
    }
  }

  /** The class data has each component's codec, then each added component's default. */
  private static void loadClassData(CodeBuilder code, ClassDesc type, int index) {
    code.ldc(
        DynamicConstantDesc.ofNamed(
            ConstantDescs.BSM_CLASS_DATA_AT, ConstantDescs.DEFAULT_NAME, type, index));
  }

  private static @Nullable String findScalarName(RecordComponent component) {
    return RecordLayout.isNullable(component) ? null : SCALAR_NAMES.get(component.getType());
  }

  private static MethodTypeDesc describeMethod(Class<?> returnType, Class<?>... parameterTypes) {
    return MethodType.methodType(returnType, parameterTypes).describeConstable().orElseThrow();
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
