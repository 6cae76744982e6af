// Blocks every read and write of the files under the directory ROOST_LAB_DISK, for as long as the
// count in the file that ROOST_LAB_DISK_HANGS names is above zero. Other descriptors are left alone.

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define LOOK_AGAIN_US 20000
#define CACHESTAT 451

static const char *disk;
static const volatile int64_t *hangs;

__attribute__((constructor)) static void map_hangs(void) {
    const char *path = getenv("ROOST_LAB_DISK_HANGS");
    int file = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    void *mapped = mmap(NULL, sizeof *hangs, PROT_READ, MAP_SHARED, file, 0);
    disk = getenv("ROOST_LAB_DISK");
    if (mapped == MAP_FAILED || !disk) abort();
    close(file);
    hangs = mapped;
}

// A file that has been deleted, or never had a name, still shows its directory.
static int is_on_disk(int file) {
    struct stat status;
    if (fstat(file, &status) || !S_ISREG(status.st_mode)) return 0;
    char link[32], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t length = readlink(link, path, sizeof path), prefix = strlen(disk);
    return length > prefix && !memcmp(path, disk, prefix) && path[prefix] == '/';
}

static void wait_for_disk(int file) {
    // Another library's constructor may read before ours has run.
    if (!hangs || *hangs <= 0) return;
    int error = errno;
    if (is_on_disk(file)) {
        while (*hangs > 0) usleep(LOOK_AGAIN_US);
    }
    errno = error;
}

#define HANGS(name, parameters, arguments)          \
    ssize_t name parameters {                       \
        static ssize_t (*_Atomic real) parameters;  \
        if (!real) real = dlsym(RTLD_NEXT, #name);  \
        wait_for_disk(file);                        \
        return real arguments;                      \
    }

HANGS(read, (int file, void *to, size_t n), (file, to, n))
HANGS(write, (int file, const void *from, size_t n), (file, from, n))
HANGS(pread, (int file, void *to, size_t n, off_t at), (file, to, n, at))
HANGS(pwrite, (int file, const void *from, size_t n, off_t at), (file, from, n, at))
HANGS(pread64, (int file, void *to, size_t n, off64_t at), (file, to, n, at))
HANGS(pwrite64, (int file, const void *from, size_t n, off64_t at), (file, from, n, at))
HANGS(readv, (int file, const struct iovec *to, int n), (file, to, n))
HANGS(writev, (int file, const struct iovec *from, int n), (file, from, n))
HANGS(preadv64, (int file, const struct iovec *to, int n, off64_t at), (file, to, n, at))
HANGS(pwritev64, (int file, const struct iovec *from, int n, off64_t at), (file, from, n, at))

// A node reads what the kernel has in memory with calls that cannot block, once `cachestat` says that it
// is there. That call fails during a hang, so that every read meets the hang.
long system_call(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long system_call(long number, long a, long b, long c, long d, long e, long f) {
    static long (*_Atomic real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    if (number == CACHESTAT && hangs && *hangs > 0) {
        errno = EIO;
        return -1;
    }
    return real(number, a, b, c, d, e, f);
}
