import { onchainTable } from "ponder";

export const received = onchainTable("received", (column) => ({
  address: column.hex().primaryKey(),
  total: column.bigint().notNull(),
}));
