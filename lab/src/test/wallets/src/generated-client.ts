// Calls each query through a client that was generated from docs/openapi.yaml. It compiles only if the generator kept
// the types, and runs only if they are those of the answers. The tip must have a transaction with a log and a transfer.
import assert from "node:assert/strict";
import createClient from "openapi-fetch";
import type { paths } from "./api.generated.js";

const api = createClient<paths>({ baseUrl: process.argv[2] ?? "" });

function answered<T>(result: { data?: { data: T }; error?: unknown }): T {
  assert(result.data !== undefined, JSON.stringify(result.error));
  return result.data.data;
}

const tip = answered(await api.GET("/v1/tip"));
const block = { path: { block: tip.hash } };
assert.equal(answered(await api.GET("/v1/blocks/{block}", { params: block })).height, tip.height);
const latest = answered(await api.GET("/v1/blocks", { params: { query: { limit: 2 } } }));
assert.equal(latest.items[1]?.hash, tip.parent);

const [first] = answered(await api.GET("/v1/blocks/{block}/transactions", { params: block })).items;
assert(first?.transfers?.[0] !== undefined);
const hash = { path: { hash: first.hash } };
assert.equal(answered(await api.GET("/v1/transactions/{hash}", { params: hash })).blockTime, tip.time);
assert.equal(answered(await api.GET("/v1/transactions/{hash}/receipt", { params: hash })).logCount, 1);
assert.equal(answered(await api.GET("/v1/transactions/{hash}/logs", { params: hash })).items[0]?.address, first.from);

const address = first.transfers[0].to;
const query = { after: tip.height - 1 };
const history = answered(
  await api.GET("/v1/accounts/{address}/transactions", { params: { path: { address }, query } }),
);
assert(history.items.some((item) => item.hash === first.hash));
const height = String(tip.height - 1);
const past = answered(await api.GET("/v1/accounts/{address}", { params: { path: { address }, query: { height } } }));
assert.equal(past.asOf?.hash, tip.parent);
const both = answered(await api.GET("/v1/accounts", { params: { query: { address: [address, first.from], height } } }));
assert.equal(both.items[0]?.balance, past.balance);

const missing = await api.GET("/v1/blocks/{block}", { params: { path: { block: String(tip.height + 1) } } });
assert.equal(missing.error?.error.code, "not_found");
console.log("every query has its types");
