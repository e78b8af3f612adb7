// Preloaded into a node, it hangs the disk for as long as the file that STALL_FLAG names exists.

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int late(long call, int file) {
    while (access(getenv("STALL_FLAG"), F_OK) == 0) usleep(20000);
    return syscall(call, file);
}

int fsync(int file) { return late(SYS_fsync, file); }
int fdatasync(int file) { return late(SYS_fdatasync, file); }
