// stopped_clock.c for clocks that also leap ahead. A timed wait gives the kernel a deadline on the
// steady clock, so this moves that too. Otherwise every wait after a leap would be longer by the leap.

#include "../../repro/stopped_clock.c"

#include <linux/futex.h>
#include <stdarg.h>

long syscall(long number, ...) {
    static long (*real)(long, ...);
    long word[6];
    va_list words;
    va_start(words, number);
    for (int i = 0; i < 6; i++) word[i] = va_arg(words, long);
    va_end(words);
    struct timespec deadline, *given = (struct timespec *)word[3];
    if (number == SYS_futex && ((int)word[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && given && hidden_ns) {
        long long ns = given->tv_sec * 1000000000LL + given->tv_nsec + *hidden_ns;
        deadline = ns < 0 ? (struct timespec){0, 0} : (struct timespec){ns / 1000000000, ns % 1000000000};
        word[3] = (long)&deadline;
    }
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    return real(number, word[0], word[1], word[2], word[3], word[4], word[5]);
}
