package org.crosscut.node;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a class to tell {@code Room} what it allocates. Every array is admitted before it is
 * made. A round's own code also counts its objects and the entries of its collections.
 *
 * <p>No branch is added, so each method keeps its stack map, which would be slow to work out again.
 */
final class Weaver {
  /** These share no state with the rest of a node, so any line of theirs may throw. */
  private static final List<String> ROUNDS_OWN =
      List.of(
          "org.crosscut.bank.align.",
          "org.crosscut.bank.rings.",
          "org.crosscut.bank.round.",
          "org.crosscut.bsp.",
          "org.crosscut.graph.",
          "org.crosscut.hub.analysis.",
          "org.crosscut.hub.round.",
          "org.crosscut.protocol.outcome.",
          "org.crosscut.protocol.wire.",
          "org.crosscut.spectral.");

  private static final Set<String> UNTOUCHED =
      Set.of("org.crosscut.base.Room", "org.crosscut.node.Substitutes");
  private static final Set<String> GROWING = Set.of("add", "put", "merge", "computeIfAbsent");
  private static final Set<String> STREAMS_OF_NUMBERS =
      Set.of(
          "java/util/stream/IntStream",
          "java/util/stream/LongStream",
          "java/util/stream/DoubleStream");
  private static final long OBJECT_BYTES = 48;

  private static final ClassDesc ROOM = ClassDesc.of("org.crosscut.base.Room");
  private static final ClassDesc SUBSTITUTES = ClassDesc.of("org.crosscut.node.Substitutes");
  private static final MethodTypeDesc OF_BYTES = MethodTypeDesc.of(CD_void, CD_long);
  private static final MethodTypeDesc MADE = MethodTypeDesc.of(CD_void, CD_Object, CD_long);
  private static final ClassFile FILES = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  private final boolean counts;

  /** Where an instruction's operands say how long its array will be. */
  private enum Length {
    LAST,
    OF_LAST,
    BETWEEN_LAST_TWO
  }

  private record Array(Length length, TypeKind element) {}

  private Weaver(boolean counts) {
    this.counts = counts;
  }

  static byte[] weave(String name, byte[] bytes) {
    if (UNTOUCHED.contains(name)) return bytes;
    Weaver weaver = new Weaver(ROUNDS_OWN.stream().anyMatch(name::startsWith));
    ClassModel model = FILES.parse(bytes);
    if (model.methods().stream().noneMatch(weaver::allocates)) return bytes;
    return FILES.transformClass(
        model,
        ClassTransform.transformingMethods(
            weaver::allocates,
            (method, element) -> {
              if (element instanceof CodeAttribute body)
                method.withCode(code -> weaver.weave(code, body));
              else method.with(element);
            }));
  }

  private boolean allocates(MethodModel method) {
    if (method.code().isEmpty()) return false;
    for (CodeElement element : method.code().orElseThrow()) {
      if (arrayOf(element) != null || isSubstituted(element) || isCounted(element)) return true;
      if (element instanceof NewMultiArrayInstruction) return true;
    }
    return false;
  }

  private void weave(CodeBuilder code, CodeAttribute body) {
    int bytes = body.maxLocals();
    for (CodeElement element : body) {
      Array array = arrayOf(element);
      if (array != null) {
        switch (array.length) {
          case LAST -> code.dup();
          case OF_LAST -> code.dup().arraylength();
          case BETWEEN_LAST_TWO -> code.dup2().swap().isub();
        }
        code.i2l().loadConstant(bytesOf(array.element)).lmul().dup2().lstore(bytes);
        code.invokestatic(ROOM, "admit", OF_BYTES).with(element);
        code.dup().lload(bytes).invokestatic(ROOM, "made", MADE);
      } else if (element instanceof NewMultiArrayInstruction rows && rows.dimensions() == 2) {
        ClassDesc type = rows.arrayType().asSymbol();
        code.loadConstant(type.componentType().componentType())
            .loadConstant((int) bytesOf(elementOf(type.componentType())))
            .invokestatic(
                SUBSTITUTES, "rows", MethodTypeDesc.of(CD_Object, CD_int, CD_int, CD_Class, CD_int))
            .checkcast(type);
      } else if (element instanceof InvokeInstruction call && isSubstituted(call)) {
        MethodTypeDesc type = call.typeSymbol();
        if (call.isInterface()) type = type.insertParameterTypes(0, call.owner().asSymbol());
        code.invokestatic(SUBSTITUTES, call.name().stringValue(), type);
      } else {
        code.with(element);
      }
      if (isCounted(element)) code.loadConstant(OBJECT_BYTES).invokestatic(ROOM, "count", OF_BYTES);
    }
    body.findAttribute(Attributes.stackMapTable())
        .ifPresent(frames -> code.with(StackMapTableAttribute.of(frames.entries())));
  }

  private boolean isCounted(CodeElement element) {
    return counts
        && switch (element) {
          case NewObjectInstruction _, NewPrimitiveArrayInstruction _ -> true;
          case InvokeInstruction call ->
              call.owner().asInternalName().startsWith("java/util/")
                  && GROWING.contains(call.name().stringValue());
          default -> false;
        };
  }

  private static boolean isSubstituted(CodeElement element) {
    return element instanceof InvokeInstruction call
        && switch (call.name().stringValue()) {
          case "toArray" -> STREAMS_OF_NUMBERS.contains(call.owner().asInternalName());
          case "parallelSort" -> call.type().equalsString("([J)V");
          case "readAllBytes" -> call.owner().name().equalsString("java/nio/file/Files");
          default -> false;
        };
  }

  private static @Nullable Array arrayOf(CodeElement element) {
    return switch (element) {
      case NewPrimitiveArrayInstruction array -> new Array(Length.LAST, array.typeKind());
      case NewReferenceArrayInstruction _ -> new Array(Length.LAST, TypeKind.REFERENCE);
      case InvokeInstruction call -> arrayOf(call);
      default -> null;
    };
  }

  private static @Nullable Array arrayOf(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    if (owner.startsWith("[") && call.name().equalsString("clone")) {
      return new Array(Length.OF_LAST, elementOf(call.owner().asSymbol()));
    }
    if (owner.equals("java/nio/ByteBuffer") && call.name().equalsString("allocate")) {
      return new Array(Length.LAST, TypeKind.BYTE);
    }
    if (!owner.equals("java/util/Arrays")) return null;
    MethodTypeDesc type = call.typeSymbol();
    if (call.name().equalsString("copyOf") && type.parameterCount() == 2) {
      return new Array(Length.LAST, elementOf(type.returnType()));
    }
    return call.name().equalsString("copyOfRange") && type.parameterCount() == 3
        ? new Array(Length.BETWEEN_LAST_TWO, elementOf(type.returnType()))
        : null;
  }

  private static TypeKind elementOf(ClassDesc array) {
    return TypeKind.from(array.componentType());
  }

  private static long bytesOf(TypeKind element) {
    return switch (element) {
      case BOOLEAN, BYTE -> Byte.BYTES;
      case CHAR, SHORT -> Short.BYTES;
      case LONG, DOUBLE -> Long.BYTES;
      default -> Integer.BYTES;
    };
  }
}
