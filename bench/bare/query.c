/* The least that a query can cost in a fleet: framed requests on shared links, answered with constant bytes.
 * The client stands for a gateway. It is open loop, asks a second server when the first is late, and spins on its core.
 *
 *   query serve ADDRESS
 *   query ask START SECONDS RATE HEDGE_MS SERVER...
 *
 * For each 10 s the client prints: the second since START, and the wait's p50, p99 and p99.9 in ms. */
#include "common.h"

#include <math.h>
#include <sys/epoll.h>

enum { PORT = 7600, REQUEST_BYTES = 100, SMALL_BYTES = 500, PAGE_BYTES = 9000, RING = 1 << 21, WINDOW_MS = 10000 };
static const double PAGE_SHARE = 0.11, HEDGES_A_REQUEST = 0.2, MOST_SAVED_HEDGES = 2000, GIVE_UP_MS = 2000;

struct frame {
  int length, id, answer_length;
};

struct link {
  int fd, unread;
  char partial[PAGE_BYTES];
};

struct request {
  double due, wait;
  int server, answer_length;
};

static int poller;
static struct request *requests;

static struct link *watch(int fd) {
  struct link *link = calloc(1, sizeof *link);
  link->fd = fd;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.ptr = link}});
  return link;
}

static void send_frame(struct link *link, struct frame frame) {
  static char bytes[PAGE_BYTES];
  memcpy(bytes, &frame, sizeof frame);
  send(link->fd, bytes, frame.length, MSG_NOSIGNAL);
}

static void receive(struct link *link, void (*take)(struct link *, struct frame)) {
  static char buffer[1 << 18];
  memcpy(buffer, link->partial, link->unread);
  long at = 0, end = read(link->fd, buffer + link->unread, sizeof buffer - link->unread);
  if (end <= 0) {
    epoll_ctl(poller, EPOLL_CTL_DEL, link->fd, NULL);
    return;
  }
  end += link->unread;
  for (struct frame frame; end - at >= (long)sizeof frame; at += frame.length) {
    memcpy(&frame, buffer + at, sizeof frame);
    if (end - at < frame.length) break;
    take(link, frame);
  }
  link->unread = end - at;
  memcpy(link->partial, buffer + at, link->unread);
}

static void answer(struct link *link, struct frame request) {
  send_frame(link, (struct frame){request.answer_length, request.id, 0});
}

static void serve(const char *address) {
  int listener = listen_on(address, PORT, SOCK_STREAM);
  epoll_ctl(poller, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {0}});
  for (struct epoll_event events[64];;)
    for (int i = epoll_wait(poller, events, 64, -1) - 1; i >= 0; i--)
      if (events[i].data.ptr)
        receive(events[i].data.ptr, answer);
      else
        watch(accept(listener, NULL, NULL));
}

static void answered(struct link *link, struct frame frame) {
  (void)link;
  struct request *request = &requests[frame.id % RING];
  request->wait = fmin(request->wait, now_ms() - request->due);
}

static void report(double second, double *waits, int count) {
  printf("%.0f %.2f %.2f %.2f\n", second, percentile(waits, count, 0.5), percentile(waits, count, 0.99),
         percentile(waits, count, 0.999));
  fflush(stdout);
}

/* A pipe to a process that reports each window. Sorting in the client itself would delay its requests. */
static FILE *start_reporter(double start) {
  int ends[2];
  if (pipe(ends)) err(2, "pipe");
  if (fork()) {
    close(ends[0]);
    return fdopen(ends[1], "w");
  }
  close(ends[1]);
  FILE *in = fdopen(ends[0], "r");
  double *waits = malloc(RING * sizeof *waits);
  int count = 0, window = 0;
  for (struct request request; fread(&request, sizeof request, 1, in) == 1; waits[count++] = request.wait)
    if (request.due >= start + (window + 1) * WINDOW_MS) {
      report(window++ * WINDOW_MS / 1e3, waits, count);
      count = 0;
    }
  exit(0);
}

static void ask(double start, double end, double rate, double hedge_ms, int servers, char **hosts) {
  FILE *reporter = start_reporter(start);
  struct link **links = calloc(servers, sizeof *links);
  for (int i = 0; i < servers; i++) links[i] = watch(dial(hosts[i], PORT, SOCK_STREAM));
  requests = malloc(RING * sizeof *requests);
  explicit_bzero(requests, RING * sizeof *requests); /* A virtual machine pays for the first touch of each page. */
  double due = start, hedges = 0;
  int sent = 0, checked = 0, reported = 0;
  for (double time; (time = now_ms()) < end + 2 * GIVE_UP_MS;) {
    for (; due <= time; due -= 1e3 / rate * log(1 - drand48()), sent++) {
      struct request *request = &requests[sent % RING];
      *request =
          (struct request){due, INFINITY, lrand48() % servers, drand48() < PAGE_SHARE ? PAGE_BYTES : SMALL_BYTES};
      send_frame(links[request->server], (struct frame){REQUEST_BYTES, sent, request->answer_length});
      hedges = fmin(hedges + HEDGES_A_REQUEST, MOST_SAVED_HEDGES);
    }
    for (; checked < sent && requests[checked % RING].due + hedge_ms < time; checked++) {
      struct request *request = &requests[checked % RING];
      if (isfinite(request->wait) || hedges < 1) continue;
      hedges--;
      int other = (request->server + 1 + lrand48() % (servers - 1)) % servers;
      send_frame(links[other], (struct frame){REQUEST_BYTES, checked, request->answer_length});
    }
    for (; reported < sent && requests[reported % RING].due + GIVE_UP_MS < time; reported++)
      fwrite(&requests[reported % RING], sizeof *requests, 1, reporter);
    struct epoll_event events[64];
    for (int i = epoll_wait(poller, events, 64, 0) - 1; i >= 0; i--) receive(events[i].data.ptr, answered);
  }
}

int main(int count, char **args) {
  poller = epoll_create1(0);
  srand48(now_ms() + getpid());
  if (count == 3 && !strcmp(args[1], "serve")) serve(args[2]);
  if (count < 8 || strcmp(args[1], "ask"))
    errx(2, "usage: serve ADDRESS | ask START SECONDS RATE HEDGE_MS SERVER SERVER...");
  double start = atof(args[2]) * 1e3;
  ask(start, start + atof(args[3]) * 1e3, atof(args[4]), atof(args[5]), count - 6, args + 6);
}
