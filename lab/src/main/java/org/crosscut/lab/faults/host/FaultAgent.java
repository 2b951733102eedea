package org.crosscut.lab.faults.host;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.crosscut.node.JvmOptions;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that passes a node's syncs, socket writes, new threads, stages, free space and time
 * of day through {@link Hooks}, and likewise the link process's deliveries. The monotonic clock is
 * left alone, as it is when an operator or a time server sets the date. Only the ledger's reading
 * of it can be moved on.
 */
public final class FaultAgent implements ClassFileTransformer {
  private static final String CHANNEL = "sun.nio.ch.FileChannelImpl";
  private static final String FILE = "java.io.File";
  private static final String SOCKET = "sun.nio.ch.NioSocketImpl";
  private static final String STAGES = "org.crosscut.site.engine.StageLog";
  private static final List<String> SENDERS =
      List.of("org.crosscut.protocol.flows.Parcels", "org.crosscut.site.engine.NodeCalls");
  private static final String LINK = "org.crosscut.net.link.Link";
  private static final String LEDGER = "org.crosscut.ledger.Ledger";
  private static final String PUMP = "org.crosscut.net.link.Pump";
  private static final List<String> CLOCK_READERS =
      List.of(
          "java.time.Instant",
          "java.time.Clock$SystemClock",
          "java.time.Clock$SystemInstantSource",
          "java.util.Date");
  private static final ClassDesc HOOKS = ClassDesc.of(Hooks.class.getName());
  private static final ClassDesc INSTANT = ClassDesc.of("java.time.Instant");

  private final ClassFile classFiles =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())));

  private FaultAgent() {}

  /** {@code folder} is that of a {@link HostFaults}. */
  public static void premain(String folder, Instrumentation jvm)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    // A local cluster runs each node in a folder that has the node's name.
    Hooks.obey(Path.of(folder).resolve(Path.of("").toAbsolutePath().getFileName()));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-javaagent:") && option.endsWith("=" + folder))
        .forEach(option -> System.setProperty(JvmOptions.ENGINE_OPTION_PROPERTY, option));
    jvm.addTransformer(new FaultAgent(), true);
    jvm.retransformClasses(Class.forName(CHANNEL), Class.forName(FILE), Class.forName(SOCKET));
    jvm.retransformClasses(Thread.class);
    for (String name : CLOCK_READERS) {
      jvm.retransformClasses(Class.forName(name));
    }
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader, String path, Class<?> loaded, ProtectionDomain domain, byte[] bytes) {
    String name = String.valueOf(path).replace('/', '.');
    if (name.equals(CHANNEL)) {
      return rewrite(bytes, "implForce", FaultAgent::hookSync);
    }
    if (name.equals(FILE)) {
      return rewrite(bytes, "getUsableSpace", FaultAgent::hookSpace);
    }
    if (name.equals(SOCKET)) {
      return rewrite(bytes, "implWrite", first(FaultAgent::hookWrite));
    }
    if (name.equals(Thread.class.getName())) {
      return rewrite(bytes, "start", FaultAgent::hookThreadStart);
    }
    if (name.equals(STAGES)) {
      return rewrite(bytes, "stage|span", first(code -> hookStage(code, 1)));
    }
    if (SENDERS.contains(name)) {
      return rewrite(bytes, "send", first(code -> hookStage(code, 2)));
    }
    if (name.equals(LINK)) {
      return rewrite(bytes, "<init>", FaultAgent::hookNewLink);
    }
    if (name.equals(PUMP)) {
      return rewrite(bytes, "deliverAll", FaultAgent::hookDelivery);
    }
    if (name.equals(LEDGER)) {
      return rewrite(bytes, ".*", FaultAgent::hookAge);
    }
    boolean readsClock =
        CLOCK_READERS.contains(name)
            || (name.startsWith("org.crosscut.")
                && new String(bytes, ISO_8859_1).contains("currentTimeMillis"));
    return readsClock ? rewrite(bytes, ".*", FaultAgent::hookClock) : null;
  }

  private byte[] rewrite(byte[] bytes, String methods, CodeTransform change) {
    return classFiles.transformClass(
        classFiles.parse(bytes),
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().stringValue().matches(methods), change));
  }

  private static CodeTransform first(Consumer<CodeBuilder> hook) {
    return CodeTransform.ofStateful(() -> {
      AtomicBoolean begun = new AtomicBoolean();
      return (code, next) -> {
        if (!begun.getAndSet(true)) hook.accept(code);
        code.with(next);
      };
    });
  }

  private static void hookWrite(CodeBuilder code) {
    code.aload(0)
        .getfield(ClassDesc.of(SOCKET), "port", CD_int)
        .invokestatic(HOOKS, "beforeWrite", MethodTypeDesc.of(CD_void, CD_int));
  }

  private static void hookThreadStart(CodeBuilder code, CodeElement next) {
    if (calls(next, "start0"))
      code.invokestatic(HOOKS, "beforeThreadStart", MethodTypeDesc.of(CD_void));
    code.with(next);
  }

  private static void hookStage(CodeBuilder code, int slotOfName) {
    code.aload(slotOfName)
        .invokestatic(HOOKS, "beforeStage", MethodTypeDesc.of(CD_void, CD_String));
  }

  private static void hookNewLink(CodeBuilder code, CodeElement next) {
    if (next instanceof ReturnInstruction) {
      code.aload(0)
          .iload(1)
          .iload(2)
          .invokestatic(
              HOOKS, "afterNewLink", MethodTypeDesc.of(CD_void, CD_Object, CD_int, CD_int));
    }
    code.with(next);
  }

  private static void hookDelivery(CodeBuilder code, CodeElement next) {
    code.with(next);
    if (calls(next, "awaitWhole")) {
      code.aload(0)
          .getfield(ClassDesc.of(PUMP), "link", ClassDesc.of(LINK))
          .invokestatic(HOOKS, "beforeDelivery", MethodTypeDesc.of(CD_void, CD_Object));
    }
  }

  private static void hookSync(CodeBuilder code, CodeElement next) {
    if (calls(next, "ensureOpen")) {
      ClassDesc channel = ClassDesc.of(CHANNEL);
      ClassDesc anyChannel = ClassDesc.of("java.nio.channels.FileChannel");
      code.aload(0)
          .aload(0)
          .getfield(channel, "path", CD_String)
          .aload(0)
          .getfield(channel, "writable", CD_boolean)
          .invokestatic(
              HOOKS, "beforeSync", MethodTypeDesc.of(CD_void, anyChannel, CD_String, CD_boolean));
    }
    code.with(next);
  }

  private static void hookSpace(CodeBuilder code, CodeElement next) {
    if (next instanceof ReturnInstruction) {
      code.invokestatic(HOOKS, "usableSpace", MethodTypeDesc.of(CD_long, CD_long));
    }
    code.with(next);
  }

  private static void hookClock(CodeBuilder code, CodeElement next) {
    code.with(next);
    if (calls(next, "currentTimeMillis")) {
      pushOffset(code).ladd();
    } else if (calls(next, "currentInstant")) {
      pushOffset(code).invokevirtual(INSTANT, "plusMillis", MethodTypeDesc.of(INSTANT, CD_long));
    }
  }

  private static void hookAge(CodeBuilder code, CodeElement next) {
    code.with(next);
    if (calls(next, "nanoTime"))
      code.invokestatic(HOOKS, "skippedNanos", MethodTypeDesc.of(CD_long)).ladd();
  }

  private static CodeBuilder pushOffset(CodeBuilder code) {
    return code.invokestatic(HOOKS, "clockOffsetMillis", MethodTypeDesc.of(CD_long));
  }

  private static boolean calls(CodeElement element, String method) {
    return element instanceof InvokeInstruction call && call.name().equalsString(method);
  }
}
