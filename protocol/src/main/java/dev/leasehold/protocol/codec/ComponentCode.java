package dev.leasehold.protocol.codec;

import static dev.leasehold.protocol.codec.CodecClass.READER;
import static dev.leasehold.protocol.codec.CodecClass.STREAM_SLOT;
import static dev.leasehold.protocol.codec.CodecClass.WRITER;
import static dev.leasehold.protocol.codec.CodecClass.describeClass;
import static dev.leasehold.protocol.codec.CodecClass.describeMethod;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Map;
import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Emits the code for one type of record component into that record's codec. A container's codec
 * that all records shared would make a virtual call for each element.
 */
sealed interface ComponentCode {
  /** Pops a value and writes it. */
  void emitWrite(CodecClass owner, CodeBuilder code);

  /** Pushes the value that it reads. The caller must cast a reference. */
  void emitRead(CodecClass owner, CodeBuilder code);

  /** A type for which the streams have the methods {@code writeName} and {@code readName}. */
  record Scalar(Class<?> type, String name) implements ComponentCode {
    @Override
    public void emitWrite(CodecClass owner, CodeBuilder code) {
      if (!type.isPrimitive()) {
        code.checkcast(describeClass(type));
      }
      TypeKind kind = TypeKind.from(type);
      int slot = storeLocal(code, kind);
      code.aload(STREAM_SLOT)
          .loadLocal(kind, slot)
          .invokevirtual(WRITER, "write" + name, describeMethod(void.class, type));
    }

    @Override
    public void emitRead(CodecClass owner, CodeBuilder code) {
      code.aload(STREAM_SLOT).invokevirtual(READER, "read" + name, describeMethod(type));
    }
  }

  /** A type with a codec of its own. */
  record Delegated(ValueCodec codec) implements ComponentCode {
    @Override
    public void emitWrite(CodecClass owner, CodeBuilder code) {
      owner.emitWriteCall(code, codec, storeLocal(code, TypeKind.REFERENCE));
    }

    @Override
    public void emitRead(CodecClass owner, CodeBuilder code) {
      owner.emitReadCall(code, codec);
    }
  }

  record NullableOf(ComponentCode content) implements ComponentCode {
    private static final Scalar PRESENCE = new Scalar(boolean.class, "Boolean");

    @Override
    public void emitWrite(CodecClass owner, CodeBuilder code) {
      int slot = storeLocal(code, TypeKind.REFERENCE);
      code.aload(slot)
          .ifThenElse(
              Opcode.IFNONNULL,
              block -> {
                PRESENCE.emitWrite(owner, block.iconst_1());
                content.emitWrite(owner, block.aload(slot));
              },
              block -> PRESENCE.emitWrite(owner, block.iconst_0()));
    }

    @Override
    public void emitRead(CodecClass owner, CodeBuilder code) {
      PRESENCE.emitRead(owner, code);
      code.ifThenElse(
          block -> {
            content.emitRead(owner, block);
            block.checkcast(CD_Object);
          },
          CodeBuilder::aconst_null);
    }
  }

  record ListOf(ComponentCode element) implements ComponentCode {
    /** Limits the memory that a false element count can allocate. */
    private static final int MAX_INITIAL_CAPACITY = 1024;

    @Override
    public void emitWrite(CodecClass owner, CodeBuilder code) {
      int listSlot = storeLocal(code.checkcast(CD_List), TypeKind.REFERENCE);
      emitLoop(
          code,
          writeSize(owner, code.aload(listSlot), CD_List),
          indexSlot ->
              element.emitWrite(
                  owner,
                  code.aload(listSlot)
                      .iload(indexSlot)
                      .invokeinterface(CD_List, "get", describeMethod(Object.class, int.class))));
    }

    @Override
    public void emitRead(CodecClass owner, CodeBuilder code) {
      int sizeSlot = readSize(code);
      Label notEmpty = code.newLabel();
      Label several = code.newLabel();
      Label end = code.newLabel();
      code.iload(sizeSlot)
          .ifne(notEmpty)
          .invokestatic(CD_List, "of", describeMethod(List.class), true)
          .goto_(end);
      code.labelBinding(notEmpty).iload(sizeSlot).iconst_1().if_icmpne(several);
      element.emitRead(owner, code);
      code.invokestatic(
              describeClass(Collections.class),
              "singletonList",
              describeMethod(List.class, Object.class))
          .goto_(end);
      ClassDesc arrayList = describeClass(ArrayList.class);
      code.labelBinding(several)
          .new_(arrayList)
          .dup()
          .iload(sizeSlot)
          .loadConstant(MAX_INITIAL_CAPACITY)
          .invokestatic(
              describeClass(Math.class), "min", describeMethod(int.class, int.class, int.class))
          .invokespecial(arrayList, "<init>", describeMethod(void.class, int.class));
      int listSlot = storeLocal(code, TypeKind.REFERENCE);
      emitLoop(
          code,
          sizeSlot,
          _ -> {
            element.emitRead(owner, code.aload(listSlot));
            code.invokevirtual(arrayList, "add", describeMethod(boolean.class, Object.class)).pop();
          });
      code.aload(listSlot).checkcast(CD_List).labelBinding(end);
    }
  }

  record MapOf(ComponentCode key, ComponentCode value) implements ComponentCode {
    @Override
    public void emitWrite(CodecClass owner, CodeBuilder code) {
      ClassDesc entry = describeClass(Map.Entry.class);
      ClassDesc iterator = describeClass(Iterator.class);
      int mapSlot = storeLocal(code.checkcast(CD_Map), TypeKind.REFERENCE);
      int sizeSlot = writeSize(owner, code.aload(mapSlot), CD_Map);
      code.aload(mapSlot)
          .invokeinterface(CD_Map, "entrySet", describeMethod(Set.class))
          .invokeinterface(describeClass(Set.class), "iterator", describeMethod(Iterator.class));
      int iteratorSlot = storeLocal(code, TypeKind.REFERENCE);
      emitLoop(
          code,
          sizeSlot,
          _ -> {
            code.aload(iteratorSlot)
                .invokeinterface(iterator, "next", describeMethod(Object.class))
                .checkcast(entry);
            int entrySlot = storeLocal(code, TypeKind.REFERENCE);
            code.aload(entrySlot).invokeinterface(entry, "getKey", describeMethod(Object.class));
            key.emitWrite(owner, code);
            code.aload(entrySlot).invokeinterface(entry, "getValue", describeMethod(Object.class));
            value.emitWrite(owner, code);
          });
    }

    @Override
    public void emitRead(CodecClass owner, CodeBuilder code) {
      int sizeSlot = readSize(code);
      ClassDesc map = describeClass(LinkedHashMap.class);
      code.new_(map).dup().invokespecial(map, "<init>", describeMethod(void.class));
      int mapSlot = storeLocal(code, TypeKind.REFERENCE);
      emitLoop(
          code,
          sizeSlot,
          _ -> {
            key.emitRead(owner, code.aload(mapSlot));
            value.emitRead(owner, code);
            code.invokevirtual(map, "put", describeMethod(Object.class, Object.class, Object.class))
                .pop();
          });
      code.aload(mapSlot).checkcast(CD_Map);
    }
  }

  /** Pops a value into a new local variable, and returns its slot. */
  static int storeLocal(CodeBuilder code, TypeKind kind) {
    int slot = code.allocateLocal(kind);
    code.storeLocal(kind, slot);
    return slot;
  }

  /** Pops a {@code collection}, writes its size, and returns the slot of that size. */
  private static int writeSize(CodecClass owner, CodeBuilder code, ClassDesc collection) {
    code.invokeinterface(collection, "size", describeMethod(int.class));
    int slot = storeLocal(code, TypeKind.INT);
    new Scalar(int.class, "Int").emitWrite(owner, code.iload(slot));
    return slot;
  }

  /** Returns the slot of the size. */
  private static int readSize(CodeBuilder code) {
    code.aload(STREAM_SLOT).invokevirtual(READER, "readLength", describeMethod(int.class));
    return storeLocal(code, TypeKind.INT);
  }

  /** {@code body} receives the slot of the index, which counts up to that in {@code countSlot}. */
  private static void emitLoop(CodeBuilder code, int countSlot, IntConsumer body) {
    int indexSlot = storeLocal(code.iconst_0(), TypeKind.INT);
    Label start = code.newBoundLabel();
    Label end = code.newLabel();
    code.iload(indexSlot).iload(countSlot).if_icmpge(end);
    body.accept(indexSlot);
    code.iinc(indexSlot, 1).goto_(start).labelBinding(end);
  }
}
