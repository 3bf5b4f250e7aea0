/* What the bare programs share: the clock, sockets and percentiles. Any failure ends the program. */
#define _GNU_SOURCE
#include <err.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static inline double now_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static inline struct sockaddr_in resolve(const char *host, int port) {
  struct addrinfo *found;
  if (getaddrinfo(host, NULL, &(struct addrinfo){.ai_family = AF_INET}, &found)) errx(2, "cannot resolve %s", host);
  struct sockaddr_in address = *(struct sockaddr_in *)found->ai_addr;
  freeaddrinfo(found);
  address.sin_port = htons(port);
  return address;
}

/* Tries until the other side listens. */
static inline int dial(const char *host, int port, int type) {
  struct sockaddr_in to = resolve(host, port);
  for (;; sleep(1)) {
    int fd = socket(AF_INET, type, 0);
    if (connect(fd, (void *)&to, sizeof to) == 0) return fd;
    close(fd);
  }
}

static inline int listen_on(const char *host, int port, int type) {
  struct sockaddr_in here = resolve(host, port);
  int fd = socket(AF_INET, type, 0);
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(fd, (void *)&here, sizeof here)) err(2, "cannot listen on port %d", port);
  if (type != SOCK_DGRAM) listen(fd, SOMAXCONN);
  return fd;
}

static inline void write_all(int fd, const void *bytes, long length) {
  for (long at = 0, written; at < length; at += written)
    if ((written = write(fd, (const char *)bytes + at, length - at)) < 0) err(2, "cannot write");
}

static inline int rising(const void *a, const void *b) {
  double left = *(const double *)a, right = *(const double *)b;
  return (left > right) - (left < right);
}

/* Sorts the values. */
static inline double percentile(double *values, int count, double share) {
  qsort(values, count, sizeof *values, rising);
  return values[(int)((count - 1) * share + 0.5)];
}
