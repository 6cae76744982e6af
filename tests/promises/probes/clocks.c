// Preloaded into one process, it sets that process's clocks by three counts of nanoseconds in the file $CLOCKS:
// what is added to the wall clock, what is added to the steady clocks, and where the wall clock stands still, or 0.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile long long *set;

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (failed || !set) return failed;
    long long ns = now->tv_sec * 1000000000LL + now->tv_nsec;
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) ns = set[2] ? set[2] : ns + set[0];
    if (clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC) ns += set[1];
    *now = (struct timespec){ns / 1000000000, ns % 1000000000};
    return 0;
}

#ifdef __aarch64__
static const unsigned char JUMP[] = {0x50, 0, 0, 0x58, 0, 0x02, 0x1f, 0xd6};
#else
static const unsigned char JUMP[] = {0xff, 0x25, 0, 0, 0, 0};
#endif

// As in tests/repro/stopped_clock.c, this also redirects the process's own copy of the vDSO.
__attribute__((constructor)) static void install(void) {
    void *file = mmap(0, 3 * sizeof *set, PROT_READ, MAP_SHARED, open(getenv("CLOCKS"), O_RDONLY), 0);
    void *vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), *ours = clock_gettime;
    off_t real = (off_t)(dlsym(vdso, "__vdso_clock_gettime") ?: dlsym(vdso, "__kernel_clock_gettime"));
    int memory = open("/proc/self/mem", O_RDWR);
    if (file == MAP_FAILED || pwrite(memory, JUMP, sizeof JUMP, real) < 0) abort();
    if (pwrite(memory, &ours, sizeof ours, real + sizeof JUMP) < 0) abort();
    set = file;
    close(memory);
}
