package dev.leasehold.protocol.codec;

import static dev.leasehold.protocol.codec.CodecClass.READER;
import static dev.leasehold.protocol.codec.CodecClass.STREAM_SLOT;
import static dev.leasehold.protocol.codec.CodecClass.VALUE_SLOT;
import static dev.leasehold.protocol.codec.CodecClass.WRITER;
import static dev.leasehold.protocol.codec.CodecClass.describeClass;
import static dev.leasehold.protocol.codec.CodecClass.describeMethod;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;

/** Generates the codec class of a record. */
final class RecordCodecGenerator {
  private final CodecClass owner = new CodecClass();
  private final RecordLayout layout;
  private final List<ComponentCode> componentCodes;

  private RecordCodecGenerator(RecordLayout layout, List<ComponentCode> componentCodes) {
    this.layout = layout;
    this.componentCodes = componentCodes;
  }

  /** {@code componentCodes} has one element for each component of {@code layout}. */
  static ValueCodec generateCodec(RecordLayout layout, List<ComponentCode> componentCodes) {
    RecordCodecGenerator generator = new RecordCodecGenerator(layout, componentCodes);
    return generator.owner.defineCodec(layout.type(), generator::emitWrite, generator::emitRead);
  }

  private void emitWrite(CodeBuilder code) {
    int addedCountSlot = code.allocateLocal(TypeKind.INT);
    if (!layout.getAddedComponents().isEmpty()) {
      emitMarkerWrite(code, addedCountSlot);
    }
    for (int index = 0; index < layout.components().size(); index++) {
      if (index >= layout.originalCount()) {
        code.iload(addedCountSlot)
            .loadConstant(index - layout.originalCount())
            .ifThen(Opcode.IF_ICMPEQ, CodeBuilder::return_);
      }
      loadComponent(code, layout.components().get(index));
      componentCodes.get(index).emitWrite(owner, code);
    }
    code.return_();
  }

  /** Leaves the number of added components to write in {@code addedCountSlot}. */
  private void emitMarkerWrite(CodeBuilder code, int addedCountSlot) {
    code.iconst_0().istore(addedCountSlot);
    for (int index = layout.originalCount(); index < layout.components().size(); index++) {
      RecordComponent component = layout.components().get(index);
      Label next = code.newLabel();
      loadComponent(code, component);
      loadDefaultValue(code, index);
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
          .istore(addedCountSlot)
          .labelBinding(next);
    }
    code.aload(STREAM_SLOT)
        .loadConstant(layout.getHeight())
        .iload(addedCountSlot)
        .invokevirtual(WRITER, "writeAddedCount", describeMethod(void.class, int.class, int.class));
  }

  /** The components are read into local variables, because a loop needs an empty stack. */
  private void emitRead(CodeBuilder code) {
    int addedCountSlot = code.allocateLocal(TypeKind.INT);
    if (!layout.getAddedComponents().isEmpty()) {
      code.aload(STREAM_SLOT)
          .loadConstant(layout.getHeight())
          .loadConstant(layout.getAddedComponents().size())
          .invokevirtual(READER, "readAddedCount", describeMethod(int.class, int.class, int.class))
          .istore(addedCountSlot);
    }
    Class<?>[] types =
        layout.components().stream().map(RecordComponent::getType).toArray(Class<?>[]::new);
    int[] slots = new int[types.length];
    for (int index = 0; index < types.length; index++) {
      if (index < layout.originalCount()) {
        emitComponentRead(code, index);
      } else {
        emitAddedComponentRead(code, index, addedCountSlot);
      }
      slots[index] = ComponentCode.storeLocal(code, TypeKind.from(types[index]));
    }
    ClassDesc record = describeClass(layout.type());
    code.new_(record).dup();
    for (int index = 0; index < types.length; index++) {
      code.loadLocal(TypeKind.from(types[index]), slots[index]);
    }
    code.invokespecial(record, ConstantDescs.INIT_NAME, describeMethod(void.class, types))
        .areturn();
  }

  private void emitAddedComponentRead(CodeBuilder code, int index, int addedCountSlot) {
    code.iload(addedCountSlot)
        .loadConstant(index - layout.originalCount())
        .ifThenElse(
            Opcode.IF_ICMPGT,
            block -> emitComponentRead(block, index),
            block -> loadDefaultValue(block, index));
  }

  private void emitComponentRead(CodeBuilder code, int index) {
    componentCodes.get(index).emitRead(owner, code);
    Class<?> type = layout.components().get(index).getType();
    if (!type.isPrimitive()) {
      code.checkcast(describeClass(type));
    }
  }

  private static void loadComponent(CodeBuilder code, RecordComponent component) {
    ClassDesc record = describeClass(component.getDeclaringRecord());
    code.aload(VALUE_SLOT)
        .checkcast(record)
        .invokevirtual(record, component.getName(), describeMethod(component.getType()));
  }

  private void loadDefaultValue(CodeBuilder code, int index) {
    RecordComponent component = layout.components().get(index);
    switch (TypeKind.from(component.getType())) {
      case LONG -> code.lconst_0();
      case DOUBLE -> code.dconst_0();
      case REFERENCE ->
          owner.loadConstant(
              code, describeClass(component.getType()), RecordLayout.getDefaultValue(component));
      default -> code.iconst_0();
    }
  }
}
