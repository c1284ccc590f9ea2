// Preloaded into a process, this adds an offset to its time of day. The offset is eight bytes of
// nanoseconds in the file CLOCK_OFFSET_FILE, and may change at any time.
//
// Stripewell reads clocks straight from the vDSO, so replacing libc's function would not do. The
// vDSO's own is overwritten with a jump, in the process's private copy.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#ifndef __x86_64__
#error "the jump is written for x86-64"
#endif

enum { NS_PER_S = 1000000000, CANNOT_SKEW = 97, RELATIVE_JUMP = 0xe9 };

static volatile int64_t *offset_ns;

static int skewed(clockid_t clock, struct timespec *time) {
    long result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t ns = (int64_t)time->tv_sec * NS_PER_S + time->tv_nsec + *offset_ns;
        time->tv_sec = ns / NS_PER_S;
        time->tv_nsec = ns % NS_PER_S;
    }
    return result;
}

__attribute__((constructor)) static void install(void) {
    offset_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC), 0);
    unsigned char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    if (!entry || offset_ns == MAP_FAILED) _exit(CANNOT_SKEW);
    // An entry that only jumps on has no room for the patch.
    if (entry[0] == RELATIVE_JUMP) {
        int32_t distance;
        memcpy(&distance, entry + 1, 4);
        entry += 5 + distance;
    }
    // movabs rax, skewed; jmp rax
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *target = skewed;
    memcpy(jump + 2, &target, 8);
    int memory = open("/proc/self/mem", O_RDWR);
    if (pwrite(memory, jump, sizeof jump, (off_t)entry) != sizeof jump) _exit(CANNOT_SKEW);
    close(memory);
}
