// Preloaded into one node, it hides a pause from that process as a hypervisor would.
// Its steady clocks run behind by the nanoseconds in the file $HIDDEN_NS.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile long long *hidden_ns;

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && hidden_ns && (clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC)) {
        long long ns = now->tv_sec * 1000000000LL + now->tv_nsec - *hidden_ns;
        *now = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return failed;
}

// Machine code for a jump to the address that follows it.
#ifdef __aarch64__
static const unsigned char JUMP[] = {0x50, 0, 0, 0x58, 0, 0x02, 0x1f, 0xd6};
#else
static const unsigned char JUMP[] = {0xff, 0x25, 0, 0, 0, 0};
#endif

// The node reads the lease's clock from the vDSO, and not through libc. So this also redirects the
// vDSO's function, in the process's private copy.
__attribute__((constructor)) static void install(void) {
    void *file = mmap(0, sizeof *hidden_ns, PROT_READ, MAP_SHARED, open(getenv("HIDDEN_NS"), O_RDONLY), 0);
    void *vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), *ours = clock_gettime;
    off_t real = (off_t)(dlsym(vdso, "__vdso_clock_gettime") ?: dlsym(vdso, "__kernel_clock_gettime"));
    int memory = open("/proc/self/mem", O_RDWR);
    if (file == MAP_FAILED || pwrite(memory, JUMP, sizeof JUMP, real) < 0) abort();
    if (pwrite(memory, &ours, sizeof ours, real + sizeof JUMP) < 0) abort();
    hidden_ns = file;
    close(memory);
}
