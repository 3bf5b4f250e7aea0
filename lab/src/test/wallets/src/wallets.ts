import { Interface, JsonRpcProvider } from "ethers";
import { type Address, type Hash, TransactionReceiptNotFoundError, createPublicClient, http } from "viem";
import { FORWARDER, PAID } from "./chain.js";

const POLL_MS = 100;

/** What the test asks of each client library. Blocks and transactions are named by their hashes. */
export interface Wallet {
  readonly name: string;
  balance(address: Address): Promise<bigint>;
  /** The block of the transaction's receipt, or null. */
  blockOf(transaction: Hash): Promise<string | null>;
  waitForReceipt(transaction: Hash): Promise<{ block: string; succeeded: boolean }>;
  /** The transactions of the latest block, read whole. */
  latestTransactions(): Promise<string[]>;
  watchPayments(listener: (block: string, transaction: string) => void): Promise<void>;
}

// Both clients keep their default retries. Their caches are off, since a cache may lawfully repeat an old answer.

export function viemWallet(url: string): Wallet {
  const client = createPublicClient({ transport: http(url), pollingInterval: POLL_MS, cacheTime: 0 });
  return {
    name: "viem",
    balance: (address) => client.getBalance({ address }),
    async blockOf(hash) {
      try {
        return (await client.getTransactionReceipt({ hash })).blockHash;
      } catch (error) {
        if (error instanceof TransactionReceiptNotFoundError) return null;
        throw error;
      }
    },
    async waitForReceipt(hash) {
      const receipt = await client.waitForTransactionReceipt({ hash });
      return { block: receipt.blockHash, succeeded: receipt.status === "success" };
    },
    async latestTransactions() {
      return (await client.getBlock({ includeTransactions: true })).transactions.map(({ hash }) => hash);
    },
    watchPayments(listener) {
      client.watchEvent({
        address: FORWARDER,
        event: PAID,
        onLogs(logs) {
          for (const log of logs) listener(log.blockHash, log.transactionHash);
        },
      });
      return Promise.resolve();
    },
  };
}

export function ethersWallet(url: string): Wallet {
  const provider = new JsonRpcProvider(url, undefined, { cacheTimeout: -1, pollingInterval: POLL_MS });
  return {
    name: "ethers",
    balance: (address) => provider.getBalance(address),
    blockOf: async (hash) => (await provider.getTransactionReceipt(hash))?.blockHash ?? null,
    async waitForReceipt(hash) {
      const receipt = await provider.waitForTransaction(hash);
      if (receipt === null) throw new Error(`ethers stopped waiting for ${hash}`);
      return { block: receipt.blockHash, succeeded: receipt.status === 1 };
    },
    async latestTransactions() {
      const block = await provider.getBlock("latest", true);
      if (block === null) throw new Error("ethers found no latest block");
      return block.prefetchedTransactions.map(({ hash }) => hash);
    },
    async watchPayments(listener) {
      const topics = new Interface([PAID]).encodeFilterTopics(PAID.name, []);
      await provider.on({ address: FORWARDER, topics }, (log: { blockHash: string; transactionHash: string }) => {
        listener(log.blockHash, log.transactionHash);
      });
    },
  };
}
