package org.crosscut.node;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/**
 * A node's system class loader. It has the {@link Weaver} put the calls of {@code Room} into the
 * product's code and into fastutil's, so that no algorithm has to foresee its own memory.
 *
 * <p>It loads the whole class path, since libraries look for the product's classes with their own
 * loader. This class and the weaver come from the JVM's, so they may use no other of the product.
 */
public final class RoomLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  /** The JVM passes the loader that this one replaces. */
  public RoomLoader(ClassLoader replaced) throws MalformedURLException {
    super(new URL[0], replaced.getParent());
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      appendToClassPathForInstrumentation(entry);
    }
  }

  /** The JVM also calls this for each Java agent, such as a monitor's. */
  void appendToClassPathForInstrumentation(String entry) throws MalformedURLException {
    addURL(Path.of(entry).toUri().toURL());
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (!name.startsWith("org.crosscut.") && !name.startsWith("it.unimi.dsi.fastutil.")) {
      return super.findClass(name);
    }
    URL file = findResource(name.replace('.', '/').concat(".class"));
    if (file == null) throw new ClassNotFoundException(name);
    try (InputStream in = file.openStream()) {
      byte[] bytes = Weaver.weave(name, in.readAllBytes());
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
