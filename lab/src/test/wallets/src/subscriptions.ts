// Prints what unmodified viem hears over a WebSocket: "log BLOCK TRANSACTION" and "removed BLOCK TRANSACTION".
import { createPublicClient, webSocket } from "viem";

const client = createPublicClient({ transport: webSocket(process.argv[2]) });
const onError = (error: Error) => {
  throw error;
};

client.watchEvent({
  onError,
  onLogs: (logs) => {
    for (const log of logs) console.log(log.removed ? "removed" : "log", log.blockHash, log.transactionHash);
  },
});
client.watchBlockNumber({
  onError,
  onBlockNumber: (height) => {
    console.log("head", String(height));
  },
});
