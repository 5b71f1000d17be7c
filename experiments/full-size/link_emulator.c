// Joins two network namespaces with a pair of TUN devices, and limits, delays and drops the packets between them.
// It needs no netem, which many kernels omit. Packets keep their order. It prints one line once both devices exist.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU_BYTES = 1500, QUEUE_CAPACITY = 16384 };

// A packet that would wait longer than this for the link's rate is dropped.
static const double MAX_QUEUE_DELAY_S = 0.02;

struct packet {
  double due_s;
  ssize_t length;
  char bytes[MTU_BYTES];
};

struct direction {
  int input, output;
  unsigned short random_state[3];
  struct packet queue[QUEUE_CAPACITY];
};

static double bytes_per_second, delay_s, jitter_s, loss_ratio;

static double get_monotonic_seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static int create_tun(const char *namespace_path, const char *name) {
  if (setns(open(namespace_path, O_RDONLY), CLONE_NEWNET)) err(1, "setns(%s)", namespace_path);
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(request.ifr_name, name, IFNAMSIZ - 1);
  int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(descriptor, TUNSETIFF, &request)) err(1, "TUNSETIFF(%s)", name);
  return descriptor;
}

static void *forward_packets(void *argument) {
  struct direction *direction = argument;
  size_t head = 0, tail = 0;
  double link_idle_s = 0;
  for (;;) {
    double now_s = get_monotonic_seconds();
    for (struct packet *next; head < tail && (next = &direction->queue[head % QUEUE_CAPACITY])->due_s <= now_s; head++) {
      // A write fails while the receiving device is down, which loses the packet.
      (void)!write(direction->output, next->bytes, next->length);
    }
    struct packet *packet = &direction->queue[tail % QUEUE_CAPACITY];
    packet->length = read(direction->input, packet->bytes, MTU_BYTES);
    if (packet->length < 0) {
      double timeout_s = head < tail ? direction->queue[head % QUEUE_CAPACITY].due_s - now_s : 1;
      struct timespec timeout = {timeout_s, (timeout_s - (long)timeout_s) * 1e9};
      ppoll(&(struct pollfd){direction->input, POLLIN, 0}, 1, &timeout, NULL);
    } else if (link_idle_s - now_s <= MAX_QUEUE_DELAY_S && tail - head < QUEUE_CAPACITY - 1) {
      link_idle_s = (link_idle_s > now_s ? link_idle_s : now_s) + packet->length / bytes_per_second;
      packet->due_s = link_idle_s + delay_s + jitter_s * erand48(direction->random_state);
      tail += erand48(direction->random_state) >= loss_ratio;
    }
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count != 9) {
    errx(2, "usage: NAMESPACE NAME NAMESPACE NAME MEGABITS_PER_S ROUND_TRIP_MS JITTER_MS LOSS_PERCENT");
  }
  bytes_per_second = atof(arguments[5]) * 1e6 / 8;
  delay_s = atof(arguments[6]) / 2000;
  jitter_s = atof(arguments[7]) / 2000;
  loss_ratio = atof(arguments[8]) / 100;
  static struct direction uplink, downlink;
  uplink.input = downlink.output = create_tun(arguments[1], arguments[2]);
  uplink.output = downlink.input = create_tun(arguments[3], arguments[4]);
  uplink.random_state[2] = getpid();
  downlink.random_state[2] = ~getpid();
  puts("ready");
  fflush(stdout);
  pthread_t thread;
  if (pthread_create(&thread, NULL, forward_packets, &uplink)) errx(1, "pthread_create failed");
  forward_packets(&downlink);
}
