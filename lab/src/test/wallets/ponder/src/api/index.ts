import { Hono } from "hono";
import { db } from "ponder:api";
import { received } from "ponder:schema";

export default new Hono().get("/received", async (request) => {
  const rows = await db.select().from(received);
  return request.json(Object.fromEntries(rows.map(({ address, total }) => [address, Number(total)])));
});
