package dev.leasehold.protocol.codec;

import static dev.leasehold.protocol.codec.CodecClass.VALUE_SLOT;
import static dev.leasehold.protocol.codec.CodecClass.describeClass;
import static dev.leasehold.protocol.codec.CodecClass.describeMethod;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.util.List;

/** Generates the codec class of a sealed interface: a tag, and then that variant's record. */
final class UnionCodecGenerator {
  private static final ComponentCode TAG = new ComponentCode.Scalar(int.class, "Int");

  record Variant(int tag, Class<?> type, ValueCodec codec) {}

  private final CodecClass owner = new CodecClass();
  private final List<Variant> variants;

  private UnionCodecGenerator(List<Variant> variants) {
    this.variants = variants;
  }

  /** {@code variants} has every record of {@code type}, in the order of their tags. */
  static ValueCodec generateCodec(Class<?> type, List<Variant> variants) {
    UnionCodecGenerator generator = new UnionCodecGenerator(variants);
    return generator.owner.defineCodec(type, generator::emitWrite, generator::emitRead);
  }

  private void emitWrite(CodeBuilder code) {
    for (Variant variant : variants) {
      code.aload(VALUE_SLOT)
          .instanceOf(describeClass(variant.type()))
          .ifThen(
              block -> {
                TAG.emitWrite(owner, block.loadConstant(variant.tag()));
                owner.emitWriteCall(block, variant.codec(), VALUE_SLOT);
                block.return_();
              });
    }
    // The value is null, so this throws a NullPointerException.
    code.aconst_null().athrow();
  }

  private void emitRead(CodeBuilder code) {
    TAG.emitRead(owner, code);
    int tagSlot = ComponentCode.storeLocal(code, TypeKind.INT);
    var unknown = code.newLabel();
    List<SwitchCase> cases =
        variants.stream().map(variant -> SwitchCase.of(variant.tag(), code.newLabel())).toList();
    code.iload(tagSlot).lookupswitch(unknown, cases);
    for (int index = 0; index < cases.size(); index++) {
      owner.emitReadCall(code.labelBinding(cases.get(index).target()), variants.get(index).codec());
      code.areturn();
    }
    code.labelBinding(unknown)
        .iload(tagSlot)
        .invokestatic(
            describeClass(ValueCodec.class),
            "createTagError",
            describeMethod(DecodingException.class, int.class))
        .athrow();
  }
}
