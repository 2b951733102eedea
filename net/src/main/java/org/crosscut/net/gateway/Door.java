package org.crosscut.net.gateway;

import java.util.concurrent.TimeUnit;

/** Whether new sessions may open. Closing it ends none that are open. */
final class Door {
  private boolean open;

  synchronized void set(boolean nowOpen) {
    if (nowOpen && !open) notifyAll();
    open = nowOpen;
  }

  synchronized boolean isOpen() {
    return open;
  }

  synchronized void await() throws InterruptedException {
    while (!open) wait();
  }

  /** Returns whether it opened in time. */
  synchronized boolean await(long timeout, TimeUnit unit) throws InterruptedException {
    if (!open) unit.timedWait(this, timeout);
    return open;
  }
}
