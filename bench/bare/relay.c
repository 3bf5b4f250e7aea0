/* The least that spreading a block can cost. A block is cut into four stripes, and each goes down its own tree of
 * fan-out four, so that a host forwards at most one block's worth. Hosts write and sync each stripe and tell the
 * source, whose clock times everything.
 *
 *   relay host ADDRESS INDEX FILE SOURCE HOST...
 *   relay source START SECONDS BYTES SPREAD_MS HOST...
 *
 * For each block the source prints: the second since START, and the ms until half and 99.5% of the hosts held it. */
#include "common.h"

#include <fcntl.h>
#include <math.h>
#include <pthread.h>

enum { STRIPES = 4, CHUNK_BYTES = 1 << 17, PORT = 7500, INTERVAL_MS = 2000, FLUSH_SHIFT = 21 };

struct header {
  int block, bytes;
};

struct ack {
  int block, host;
};

static int host_count, self, acks, blocks, stripe_bytes;
static char **hosts, *address, *file_name;
static double start, spread_ms, *begins;

/* Each tree is a heap over the hosts, turned by a quarter, so that its inner hosts are leaves in the others. */
static int turn(int stripe) { return stripe * host_count / STRIPES; }

static int dial_place(int place, int stripe) {
  return dial(hosts[(place + turn(stripe)) % host_count], PORT + stripe, SOCK_STREAM);
}

static int chunk_at(int at, int bytes) { return bytes - at < CHUNK_BYTES ? bytes - at : CHUNK_BYTES; }

/* Intervals vary by a quarter, as the ledger's do. Even ones would always meet, or always miss, a host's own timers. */
static void draw_begins(double end) {
  begins = calloc(2 * (end - start) / INTERVAL_MS + 1, sizeof *begins);
  for (double time = start; time < end; time += INTERVAL_MS * (0.75 + drand48() / 2)) begins[blocks++] = time;
}

static void sleep_until(double ms) { usleep(fmax(0, ms - now_ms()) * 1e3); }

static void *forward_stripe(void *number) {
  int stripe = (long)number, place = (self - turn(stripe) + host_count) % host_count, children[STRIPES],
      child_count = 0;
  int listener = listen_on(address, PORT + stripe, SOCK_STREAM);
  for (int child = place * STRIPES + 1; child <= place * STRIPES + STRIPES && child < host_count; child++)
    children[child_count++] = dial_place(child, stripe);
  int parent = accept(listener, NULL, NULL);
  char name[4096], *chunk = malloc(CHUNK_BYTES);
  snprintf(name, sizeof name, "%s.%d", file_name, stripe);
  for (struct header header; recv(parent, &header, sizeof header, MSG_WAITALL) == sizeof header;) {
    int file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    for (int i = 0; i < child_count; i++) write_all(children[i], &header, sizeof header);
    for (long at = 0, length; at < header.bytes; at += length) {
      if ((length = recv(parent, chunk, chunk_at(at, header.bytes), MSG_WAITALL)) <= 0) errx(2, "the parent has gone");
      for (int i = 0; i < child_count; i++) write_all(children[i], chunk, length);
      write_all(file, chunk, length);
      if (at >> FLUSH_SHIFT != (at + length) >> FLUSH_SHIFT) sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE);
    }
    fdatasync(file);
    close(file);
    send(acks, &(struct ack){header.block, self}, sizeof(struct ack), 0);
  }
  return NULL;
}

static void *send_stripe(void *number) {
  int root = dial_place(0, (long)number);
  char *chunk = calloc(1, CHUNK_BYTES);
  for (int block = 0; block < blocks; block++) {
    double begun = begins[block];
    sleep_until(begun);
    write_all(root, &(struct header){block, stripe_bytes}, sizeof(struct header));
    for (int at = 0; at < stripe_bytes; at += CHUNK_BYTES) {
      sleep_until(begun + spread_ms * at / stripe_bytes);
      write_all(root, chunk, chunk_at(at, stripe_bytes));
    }
  }
  return NULL;
}

static void time_blocks(void) {
  int *stripes_held = calloc(blocks * host_count, sizeof *stripes_held);
  double *held = malloc(blocks * host_count * sizeof *held);
  for (int i = 0; i < blocks * host_count; i++) held[i] = INFINITY;
  setsockopt(acks, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 1}, sizeof(struct timeval));
  for (struct ack ack; now_ms() < begins[blocks - 1] + 2 * INTERVAL_MS;)
    if (recv(acks, &ack, sizeof ack, 0) == sizeof ack && ++stripes_held[ack.block * host_count + ack.host] == STRIPES)
      held[ack.block * host_count + ack.host] = now_ms() - begins[ack.block];
  for (int block = 0; block < blocks; block++, held += host_count)
    printf("%.0f %.0f %.0f\n", (begins[block] - start) / 1000, percentile(held, host_count, 0.5),
           percentile(held, host_count, 0.995));
}

int main(int count, char **args) {
  if (count < 7)
    errx(2, "usage: host ADDRESS INDEX FILE SOURCE HOST... | source START SECONDS BYTES SPREAD_MS HOST...");
  hosts = args + 6;
  host_count = count - 6;
  int is_source = !strcmp(args[1], "source");
  if (is_source) {
    start = atof(args[2]) * 1e3;
    draw_begins(start + atof(args[3]) * 1e3);
    stripe_bytes = atoi(args[4]) / STRIPES;
    spread_ms = atof(args[5]);
    acks = listen_on("0.0.0.0", PORT, SOCK_DGRAM);
  } else {
    address = args[2];
    self = atoi(args[3]);
    file_name = args[4];
    acks = dial(args[5], PORT, SOCK_DGRAM);
  }
  pthread_t thread;
  for (long stripe = 0; stripe < STRIPES; stripe++)
    pthread_create(&thread, NULL, is_source ? send_stripe : forward_stripe, (void *)stripe);
  if (is_source)
    time_blocks();
  else
    pthread_join(thread, NULL);
}
