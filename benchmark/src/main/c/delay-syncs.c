// Preloaded by benchmark/delay-syncs. Adds SYNC_DELAY_MILLIS to every fsync and fdatasync.
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long delay_nanos;

__attribute__((constructor)) static void read_delay(void) {
  const char *millis = getenv("SYNC_DELAY_MILLIS");
  delay_nanos = millis == NULL ? 0 : (long)(atof(millis) * 1e6);
}

static int sync_after_delay(long system_call, int descriptor) {
  struct timespec remaining = {.tv_sec = 0, .tv_nsec = delay_nanos};
  while (nanosleep(&remaining, &remaining) != 0 && errno == EINTR) {
  }
  return (int)syscall(system_call, descriptor);
}

int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
