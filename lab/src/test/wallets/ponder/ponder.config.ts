// An ordinary Ponder project, which PonderIT points at a fleet.
import { createConfig } from "ponder";
import { erc20Abi } from "viem";

export default createConfig({
  database: { kind: "pglite", directory: process.env.DATABASE_FOLDER ?? ".ponder" },
  chains: { fleet: { id: 31337, rpc: process.env.FLEET_RPC_URL, pollingInterval: 100 } },
  contracts: {
    Token: { chain: "fleet", abi: erc20Abi, address: "0x000000000000000000000000000000000000c0de", startBlock: 0 },
  },
});
