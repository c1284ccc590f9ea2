// Tunnels like those of virtual machines: a packet and a byte each cost time, and every host is stopped now and then.
// usage: mesh HOSTS ROBBED_HOSTS PACKET_US MB_PER_S. It makes the devices m1..mHOSTS for 10.9.0.N, and m0 for the rest.
// The limits begin at SIGUSR1, so that the keys can be loaded quickly. See journal/3650.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
enum { SLOT_US = 250, SLOTS = 400000, WIRE_US = 1500, LONGEST_QUEUE_US = 1000000 };
typedef struct { double due; int to, has_arrived, length; char *bytes; } Packet;
static Packet heap[1 << 20];
static int queued, hosts, fds[64];
static char is_stopped[64][SLOTS];
static double free_at[64][2], packet_us, bytes_per_us;
static volatile sig_atomic_t is_limited;
static void begin_limits(int signal) { is_limited = 1; }
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static void push(Packet p) {
    int i = queued++;
    for (; i && heap[(i - 1) / 2].due > p.due; i = (i - 1) / 2) heap[i] = heap[(i - 1) / 2];
    heap[i] = p;
}
static Packet pop(void) {
    Packet first = heap[0], last = heap[--queued];
    int i = 0;
    for (int c; (c = 2 * i + 1) < queued; i = c) {
        c += c + 1 < queued && heap[c + 1].due < heap[c].due;
        if (last.due <= heap[c].due) break;
        heap[i] = heap[c];
    }
    heap[i] = last;
    return first;
}
// When the host's tunnel is done with a packet, or 0 if it drops it.
static double serve(int host, int way, double at, int length) {
    if (!host || !is_limited) return at;
    double t = fmax(at, free_at[host][way]);
    if (t - at > LONGEST_QUEUE_US) return 0;
    while (is_stopped[host][(long)(t / SLOT_US) % SLOTS]) t += SLOT_US;
    return free_at[host][way] = t + packet_us + length / bytes_per_us;
}
int main(int argc, char **argv) {
    hosts = atoi(argv[1]), packet_us = atof(argv[3]), bytes_per_us = atof(argv[4]);
    signal(SIGUSR1, begin_limits);
    int poll = epoll_create1(0);
    for (int h = 0; h <= hosts; h++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
        sprintf(request.ifr_name, "m%d", h);
        fds[h] = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        if (ioctl(fds[h], TUNSETIFF, &request)) return perror("tun"), 1;
        epoll_ctl(poll, EPOLL_CTL_ADD, fds[h], &(struct epoll_event){EPOLLIN, {.u32 = h}});
        int is_robbed = h > hosts - atoi(argv[2]);
        double share = is_robbed ? 0.45 : 0.12, stop_slots = (is_robbed ? 15000. : 3000.) / SLOT_US;
        for (int s = 0, stopped = 0; s < SLOTS; is_stopped[h][s++] = stopped)
            stopped ^= drand48() < (stopped ? 1 : share / (1 - share)) / stop_slots;
    }
    for (;;) {
        struct epoll_event events[64];
        static char buffer[65536];
        usleep(300);
        for (int n = epoll_wait(poll, events, 64, 0); n-- > 0;)
            for (int from = events[n].data.u32, length; (length = read(fds[from], buffer, sizeof buffer)) > 0;) {
                int to = (unsigned char)buffer[19];
                double due = buffer[0] >> 4 == 4 ? serve(from, 0, now(), length) : 0;
                if (due) push((Packet){due + WIRE_US, to > hosts ? 0 : to, 0, length, memcpy(malloc(length), buffer, length)});
            }
        for (double t = now(); queued && heap[0].due <= t;) {
            Packet p = pop();
            if (p.has_arrived++) write(fds[p.to], p.bytes, p.length), free(p.bytes);
            else if ((p.due = serve(p.to, 1, p.due, p.length))) push(p);
            else free(p.bytes);
        }
    }
}
