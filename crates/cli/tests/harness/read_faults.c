// Makes reads fail or hang, and opens and starts of threads fail, as the files in the folder RULES say. See read_faults.rs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

// A rule is the target of a link, so that looking at it takes no read.
static int rule(const char *name, char text[static 4096]) {
    char link[4096];
    snprintf(link, sizeof link, "%s/%s", RULES, name);
    ssize_t length = readlink(link, text, 4095);
    if (length > 0) text[length] = 0;
    return length > 0;
}

static int fails(int fd, off_t at, size_t count) {
    char name[40], path[4096] = {0}, text[4096];
    struct stat file;
    if (fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
    sprintf(name, "/proc/self/fd/%d", fd);
    if (readlink(name, path, sizeof path - 1) < 0) return 0;
    while (rule("hang", text) && strstr(path, text)) usleep(20000);
    unsigned long long start, end, from = at < 0 ? lseek(fd, 0, SEEK_CUR) : at;
    sprintf(name, "%llu-%llu", (unsigned long long)file.st_dev, (unsigned long long)file.st_ino);
    int is_bad = rule(name, text) && sscanf(text, "%llu %llu", &start, &end) == 2
        && from < end && start < from + count;
    if (!is_bad && !(rule("fail", text) && strstr(path, text))) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int fd, void *to, size_t count) {
    return fails(fd, -1, count) ? -1 : REAL(read)(fd, to, count);
}

ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
    return fails(fd, at, count) ? -1 : REAL(pread64)(fd, to, count, at);
}

ssize_t preadv2(int fd, const struct iovec *to, int count, off_t at, int flags) {
    return fails(fd, at, to->iov_len) ? -1 : REAL(preadv2)(fd, to, count, at, flags);
}

// The path of `name` in the open folder `dir`.
static const char *whole(int dir, const char *name, char path[static 8192]) {
    char link[40];
    sprintf(link, "/proc/self/fd/%d", dir);
    ssize_t length = name[0] == '/' ? -1 : readlink(link, path, 4095);
    if (length < 0) return name;
    snprintf(path + length, 4096, "/%s", name);
    return path;
}

int mkdirat(int dir, const char *name, mode_t mode) {
    char text[4096], path[8192];
    while (rule("hang-mkdir", text) && strstr(whole(dir, name, path), text)) usleep(20000);
    return REAL(mkdirat)(dir, name, mode);
}

int mkdir(const char *path, mode_t mode) {
    return mkdirat(AT_FDCWD, path, mode);
}

static int is_mute(void) {
    char text[4096];
    if (!rule("mute", text) || atoi(text) != gettid()) return 0;
    errno = ECONNRESET;
    return 1;
}

static int is_too_large(int fd, const struct iovec *from, size_t count) {
    char text[4096];
    struct sockaddr_in peer;
    socklen_t length = sizeof peer;
    size_t bytes = 0;
    while (count) bytes += from[--count].iov_len;
    if (bytes < 4000 || !rule("narrow", text) || getpeername(fd, &peer, &length)) return 0;
    if (atoi(text) && ntohs(peer.sin_port) != atoi(text)) return 0;
    errno = ETIMEDOUT;
    return 1;
}

ssize_t writev(int fd, const struct iovec *from, int count) {
    return is_mute() || is_too_large(fd, from, count) ? -1 : REAL(writev)(fd, from, count);
}

int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*work)(void *), void *input) {
    static atomic_int started;
    char name[16], text[4096];
    pthread_getname_np(pthread_self(), name, sizeof name);
    if (rule("threads", text) && !strcmp(name, text)) return EAGAIN;
    if (rule("spare-threads", text) && atomic_fetch_add(&started, 1) >= atoi(text)) return EAGAIN;
    return REAL(pthread_create)(thread, how, work, input);
}

static int open_unless_refused(int dir, const char *name, int flags, va_list rest) {
    char text[4096], path[8192];
    mode_t mode = va_arg(rest, mode_t);
    while ((flags & O_ACCMODE) != O_RDONLY && rule("frozen", text) && strstr(whole(dir, name, path), text))
        usleep(20000);
    int refusal = rule("read-only", text) ? EROFS : rule("forbidden", text) ? EACCES : 0;
    if ((flags & O_ACCMODE) == O_RDONLY || !refusal || !strstr(whole(dir, name, path), text))
        return REAL(openat64)(dir, name, flags, mode);
    errno = refusal;
    return -1;
}

int openat64(int dir, const char *name, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int opened = open_unless_refused(dir, name, flags, rest);
    va_end(rest);
    return opened;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int opened = open_unless_refused(AT_FDCWD, path, flags, rest);
    va_end(rest);
    return opened;
}
