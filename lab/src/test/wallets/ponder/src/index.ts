import { ponder } from "ponder:registry";
import { received } from "ponder:schema";

ponder.on("Token:Transfer", async ({ event, context }) => {
  await context.db
    .insert(received)
    .values({ address: event.args.to, total: event.args.value })
    .onConflictDoUpdate((row) => ({ total: row.total + event.args.value }));
});
