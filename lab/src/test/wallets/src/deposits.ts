// Credits each payment to some addresses once, by the steps of "Crediting each deposit once" in docs/api.md.
// Usage: deposits.js URL ADDRESSES_FILE BOOKS_FILE. The second stands in for a database, and is replaced whole at each step.
import { once } from "node:events";
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { EventSource, type FetchLike } from "eventsource";
import createClient from "openapi-fetch";
import type { components, paths } from "./api.generated.js";

type Schemas = components["schemas"];

interface Books {
  checkpoint: Schemas["BlockName"];
  pending: { height: number; id: string }[];
  credited: string[];
  /** The highest height up to which deposits have been credited. */
  creditedTo: number;
  /** How many pending deposits forks have taken back. */
  undone: number;
}

const MOST_STREAMED = 100;
const MOST_POSTED = 10_000;

const [url = "", addresses = "", file = ""] = process.argv.slice(2);
const watched = new Set(readFileSync(addresses, "utf8").toLowerCase().trim().split(/\s+/));
const api = createClient<paths>({ baseUrl: url });

function answered<T>(result: { data?: { data: T }; response: Response }): T {
  if (result.data === undefined) throw new Error(`${result.response.url} gave ${String(result.response.status)}`);
  return result.data.data;
}

function save(books: Books): Books {
  writeFileSync(`${file}.new`, JSON.stringify(books), { flush: true });
  renameSync(`${file}.new`, file);
  return books;
}

async function load(): Promise<Books> {
  if (existsSync(file)) return JSON.parse(readFileSync(file, "utf8")) as Books;
  return save({ checkpoint: answered(await api.GET("/v1/tip")), pending: [], credited: [], creditedTo: -1, undone: 0 });
}

/** For more addresses than a stream takes. Beyond what a post takes, it reads all of the block's payments. */
async function paymentsIn(block: string): Promise<Schemas["Payment"][]> {
  const params = { path: { block } };
  const path = "/v1/blocks/{block}/payments";
  const body = watched.size <= MOST_POSTED ? { accounts: [...watched] } : undefined;
  return answered(await (body ? api.POST(path, { params, body }) : api.GET(path, { params }))).items;
}

/** A watched address may also be an item's sender, which is no deposit. */
function record(books: Books, { height, hash }: Schemas["BlockName"], items: Schemas["Payment"][]): Books {
  const found = items
    .filter(({ to }) => watched.has(to))
    .map(({ transactionHash, position }) => ({
      height,
      id: transactionHash + (position === null ? "" : `/${String(position)}`),
    }));
  return save({ ...books, checkpoint: { height, hash }, pending: [...books.pending, ...found] });
}

async function handle(books: Books, event: string, text: string): Promise<Books> {
  if (event === "payments") {
    const block = (JSON.parse(text) as Schemas["WatchedPaymentsAnswer"]).data;
    return record(books, block, block.items);
  }
  if (event === "block") {
    const block = (JSON.parse(text) as Schemas["HeaderAnswer"]).data;
    return record(books, block, await paymentsIn(block.hash));
  }
  if (event === "finalized") {
    const { height, hash } = (JSON.parse(text) as Schemas["HeaderAnswer"]).data;
    const final = books.pending.filter((deposit) => deposit.height <= height).map((deposit) => deposit.id);
    return save({
      ...books,
      checkpoint: height > books.checkpoint.height ? { height, hash } : books.checkpoint,
      pending: books.pending.slice(final.length),
      credited: [...books.credited, ...final],
      creditedTo: Math.max(books.creditedTo, height),
    });
  }
  if (event === "unavailable" && (JSON.parse(text) as { error: { code: string } }).error.code !== "ledger_lost") {
    throw new Error(text);
  }
  const ancestor = event === "fork" ? (JSON.parse(text) as Schemas["ForkAnswer"]).data.commonAncestor : null;
  if (ancestor === null || ancestor.height < books.creditedTo) {
    console.error(`someone must look at this: ${event} ${text}`);
    process.exit(1);
  }
  const pending = books.pending.filter((deposit) => deposit.height <= ancestor.height);
  return save({
    ...books,
    checkpoint: ancestor,
    pending,
    undone: books.undone + books.pending.length - pending.length,
  });
}

/** A stream sends something each second, so this reports one that has been silent for three. */
function fetchWatched(onSilence: () => void): FetchLike {
  return async (target, init) => {
    const timer = setTimeout(onSilence, 3000);
    const response = await fetch(target, init);
    const watchedBody = new TransformStream({
      transform(chunk, out) {
        timer.refresh();
        out.enqueue(chunk);
      },
    });
    return new Response(response.body?.pipeThrough(watchedBody), response);
  };
}

/** Handles one stream's events in order, until anything fails. */
async function follow(): Promise<void> {
  let books = Promise.resolve(await load());
  const { height, hash } = (await books).checkpoint;
  const ended = new EventTarget();
  const fail = () => ended.dispatchEvent(new Event("end"));
  const wanted = watched.size <= MOST_STREAMED ? `account=${[...watched].join("&account=")}` : "blocks=all";
  const stream = new EventSource(`${url}/v1/stream?${wanted}&after=${String(height)}:${hash}`, {
    fetch: fetchWatched(fail),
  });
  stream.onerror = fail;
  for (const event of ["payments", "block", "fork", "finalized", "lost", "unavailable"]) {
    stream.addEventListener(event, (message) => {
      books = books.then((before) => handle(before, event, message.data as string));
      books.catch(fail);
    });
  }
  await once(ended, "end");
  stream.close();
  await books;
}

for (;;) {
  await follow().catch(console.log);
  await sleep(200);
}
