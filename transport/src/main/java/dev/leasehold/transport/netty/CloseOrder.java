package dev.leasehold.transport.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;

/**
 * Makes a socket one of the first that close when its process is killed. Linux releases the files
 * from the highest descriptor down, so a worker's leaders would otherwise learn of its death only
 * after all its clients. See journal/decisions/execution/failover-cost.md.
 */
final class CloseOrder {
  private static final int F_DUPFD_CLOEXEC = 1030;

  /** The kernel's table of descriptors then takes 1 MiB. */
  private static final int MAX_DESCRIPTOR_LIMIT = 1 << 17;

  private CloseOrder() {}

  /** Initialized only where there are native channels. */
  private static final class Native {
    static final MethodHandle FCNTL = findFcntl();
    static final int MIN_DESCRIPTOR = computeMinDescriptor();

    @SuppressWarnings("restricted")
    private static MethodHandle findFcntl() {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow("fcntl"),
          FunctionDescriptor.of(
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_INT),
          Linker.Option.firstVariadicArg(2));
    }

    private static int computeMinDescriptor() {
      long limit =
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount();
      return Math.clamp(limit, 0, MAX_DESCRIPTOR_LIMIT) / 16 * 15;
    }
  }

  /**
   * Keeps a duplicate of the descriptor of {@code channel}, near the process's limit, until the
   * channel closes. Returns the duplicate, or -1 if none is free or the channel is not native. Call
   * it on the channel's loop.
   */
  static int closeFirstAtExit(Channel channel) {
    if (!(channel instanceof UnixChannel unixChannel) || !channel.isOpen()) {
      return -1;
    }
    int duplicate;
    try {
      duplicate =
          (int)
              Native.FCNTL.invokeExact(
                  unixChannel.fd().intValue(), F_DUPFD_CLOEXEC, Native.MIN_DESCRIPTOR);
    } catch (Throwable error) {
      throw new IllegalStateException("Cannot call fcntl", error);
    }
    if (duplicate >= 0) {
      channel.closeFuture().addListener(_ -> new FileDescriptor(duplicate).close());
    }
    return duplicate;
  }
}
