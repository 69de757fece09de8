package rove.client;

/** Makes the client's threads, none of which keeps a process alive. */
final class Threads {
  private Threads() {}

  static Thread daemon(String job, Runnable work) {
    Thread thread = new Thread(null, work, "rove-" + job, 0, false);
    thread.setDaemon(true);
    return thread;
  }
}
