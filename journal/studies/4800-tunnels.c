// Tunnels like those of virtual machines. One thread of each host carries its packets both ways, a packet and a byte each
// cost it time, and it is stopped now and then. See journal/4800.
// usage: tunnels ROBBED_HOSTS PACKET_US MB_PER_S HUB_FD HOST_FD...   Host N has the address 10.88.0.(10+N).
// The limits begin at SIGUSR1. SIGUSR2 prints how many seconds each tunnel has spent on packets, and on bytes.
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>
enum { SLOT_US = 250, SLOTS = 400000, WIRE_US = 1000, LONGEST_QUEUE_US = 1000000, THREADS = 3 };
typedef struct { double due; int to, has_arrived, length; char *bytes; } Packet;
typedef struct { pthread_mutex_t lock; int count; Packet at[1 << 19]; } Heap;
static Heap heaps[THREADS];
static int hosts, fds[64];
static char is_stopped[64][SLOTS];
static double free_at[64], on_packets[64], on_bytes[64], packet_us, bytes_per_us;
static volatile sig_atomic_t is_limited;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static void push(Packet p) {
    Heap *h = &heaps[p.to % THREADS];
    pthread_mutex_lock(&h->lock);
    int i = h->count++;
    for (; i && h->at[(i - 1) / 2].due > p.due; i = (i - 1) / 2) h->at[i] = h->at[(i - 1) / 2];
    h->at[i] = p;
    pthread_mutex_unlock(&h->lock);
}
static int pop_due(Heap *h, double t, Packet *first) {
    pthread_mutex_lock(&h->lock);
    int is_due = h->count && h->at[0].due <= t;
    if (is_due) {
        *first = h->at[0];
        Packet last = h->at[--h->count];
        int i = 0;
        for (int c; (c = 2 * i + 1) < h->count; i = c) {
            c += c + 1 < h->count && h->at[c + 1].due < h->at[c].due;
            if (last.due <= h->at[c].due) break;
            h->at[i] = h->at[c];
        }
        h->at[i] = last;
    }
    pthread_mutex_unlock(&h->lock);
    return is_due;
}
// When the host's tunnel is done with a packet, or 0 if it drops it.
static double serve(int host, double at, int length) {
    if (!host || !is_limited) return at;
    double t = fmax(at, free_at[host]), work = packet_us + length / bytes_per_us;
    if (t - at > LONGEST_QUEUE_US) return 0;
    on_packets[host] += packet_us / 1e6, on_bytes[host] += length / bytes_per_us / 1e6;
    while (work > 0) {
        long slot = t / SLOT_US;
        double left = (slot + 1.) * SLOT_US - t, step = is_stopped[host][slot % SLOTS] ? left : fmin(left, work);
        work -= is_stopped[host][slot % SLOTS] ? 0 : step, t += step;
    }
    return free_at[host] = t;
}
static void *carry(void *argument) {
    int own = (long)argument, poll = epoll_create1(0);
    for (int h = own; h <= hosts; h += THREADS) epoll_ctl(poll, EPOLL_CTL_ADD, fds[h], &(struct epoll_event){EPOLLIN, {.u32 = h}});
    for (char buffer[65536];;) {
        struct epoll_event events[64];
        usleep(200);
        for (int n = epoll_wait(poll, events, 64, 0); n-- > 0;)
            for (int from = events[n].data.u32, length, most = 256; most-- && (length = read(fds[from], buffer, sizeof buffer)) > 0;) {
                int to = (unsigned char)buffer[19] - 9;
                double due = buffer[0] >> 4 == 4 ? serve(from, now(), length) : 0;
                if (due) push((Packet){due + WIRE_US * is_limited, to < 1 || to > hosts ? 0 : to, 0, length, memcpy(malloc(length), buffer, length)});
            }
        Packet p;
        for (double t = now(); pop_due(&heaps[own], t, &p);) {
            if (p.has_arrived++) (void)!write(fds[p.to], p.bytes, p.length), free(p.bytes);
            else if ((p.due = serve(p.to, p.due, p.length))) push(p);
            else free(p.bytes);
        }
    }
}
int main(int argc, char **argv) {
    hosts = argc - 5, packet_us = atof(argv[2]), bytes_per_us = atof(argv[3]);
    for (int h = 0; h <= hosts; h++) {
        fds[h] = atoi(argv[4 + h]);
        int is_robbed = h > hosts - atoi(argv[1]);
        double share = is_robbed ? 0.35 : 0.12, stop_slots = (is_robbed ? 15000. : 3000.) / SLOT_US;
        for (int s = 0, stopped = 0; s < SLOTS; is_stopped[h][s++] = stopped)
            stopped ^= drand48() < (stopped ? 1 : share / (1 - share)) / stop_slots;
    }
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigaddset(&signals, SIGUSR2), sigprocmask(SIG_BLOCK, &signals, 0);
    for (long t = 0; t < THREADS; t++) pthread_create(&(pthread_t){0}, 0, carry, (void *)t);
    for (int number; !sigwait(&signals, &number);) {
        is_limited |= number == SIGUSR1;
        if (number != SIGUSR2) continue;
        for (int h = 1; h <= hosts; h++) printf("%f %f ", on_packets[h], on_bytes[h]);
        puts(""), fflush(stdout);
    }
}
