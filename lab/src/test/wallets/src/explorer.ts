// Usage: node target/explorer.js ANVIL_URL GATEWAY_URL CAST
// Moves real tokens through forks. Unmodified clients must then list just what the surviving branch did.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { Contract, EtherscanProvider, FetchRequest, type InterfaceAbi, JsonRpcProvider } from "ethers";
import { httpTransport, init } from "etherscan-api";
import createClient from "openapi-fetch";
import { createPublicClient, http } from "viem";
import type { paths } from "./api.generated.js";
import { FRIEND, OWNER, Tokens, line } from "./tokens.js";

/** ethers takes only the chains that Etherscan has, so anvil runs as Sepolia. */
const CHAIN_ID = 11_155_111;

const [anvilUrl = "", gateway = "", cast = ""] = process.argv.slice(2);
assert.equal(new URL(gateway).hostname, "127.0.0.1");

/** Both Etherscan clients have its host built in. Their transports are replaced, so every request goes to the gateway. */
function atGateway(url: string): string {
  const { pathname, search } = new URL(url);
  return gateway + pathname + search;
}
const send = FetchRequest.createGetUrlFunc();
FetchRequest.registerGetUrl((request, signal) => {
  const moved = request.clone();
  moved.url = atGateway(request.url);
  return send(moved, signal);
});
const etherscanOf = (chain: number) =>
  init("any", chain, 60_000, (url, options) => httpTransport(atGateway(url), { ...options, allowInsecure: true }));

const etherscan = etherscanOf(CHAIN_ID);
const rest = createClient<paths>({ baseUrl: gateway });
const viem = createPublicClient({ transport: http(`${gateway}/rpc`), cacheTime: 0 });
const ethers = new JsonRpcProvider(`${gateway}/rpc`, CHAIN_ID, { cacheTimeout: -1, staticNetwork: true });
const chain = new Tokens(anvilUrl);

/** Repeats a check for as long as one of its requests is refused, as any may be on a busy machine. */
async function unlessRefused(check: () => Promise<void>): Promise<void> {
  for (;;) {
    try {
      await check();
      return;
    } catch (error) {
      if (!/refused: 503|(status code|status:|error) 429|-32005|exceeds defined limit/i.test(String(error)))
        throw error;
      console.log(String(error));
      await sleep(200);
    }
  }
}

function answered<T>({ data, response }: { data?: { data: T }; response: Response }): T {
  assert(data, `refused: ${String(response.status)}`);
  return data.data;
}

async function awaitTip(): Promise<void> {
  const { hash } = await chain.node.getBlock();
  while ((await rest.GET("/v1/tip")).data?.data.hash !== hash) await sleep(50);
}

await awaitTip();
const presets = "@openzeppelin/contracts/build/contracts";
const coin = await chain.deploy(`${presets}/ERC20PresetMinterPauser.json`, "Coin", "CØIN");
const art = await chain.deploy(`${presets}/ERC721PresetMinterPauserAutoId.json`, "Art", "ART", "");
const items = await chain.deploy(`${presets}/ERC1155PresetMinterPauser.json`, "");
const weth = await chain.deploy("canonical-weth/build/contracts/WETH9.json");
const tokens = [coin, art, items, weth] as const;

async function checkRest(): Promise<void> {
  for (const query of [{ account: OWNER }, { account: FRIEND }, ...tokens.map(({ address }) => ({ asset: address }))]) {
    const page = answered(
      await rest.GET("/v1/transfers", { params: { query: { ...query, order: "asc", limit: 1000 } } }),
    );
    assert.deepEqual(
      page.items.map((t) => line(t.transactionHash, t.kind, t.asset, t.from, t.to, t.value, t.tokenId)),
      "asset" in query
        ? chain.lines().filter((each) => each.split(" ")[1] === query.asset)
        : chain.lines(query.account),
    );
  }
  const path = { address: FRIEND };
  const held = answered(await rest.GET("/v1/accounts/{address}/assets", { params: { path } })).items;
  const asset = held.map((each) => each.asset);
  const coins = await chain.node.readContract({ ...coin, functionName: "balanceOf", args: [FRIEND] });
  assert.deepEqual(
    answered(await rest.GET("/v1/accounts/{address}/balances", { params: { path, query: { asset } } })).items,
    [
      { asset: items.address, balance: null, symbol: null, decimals: null },
      { asset: art.address, balance: String(chain.lines("erc721").length), symbol: "ART", decimals: null },
      { asset: coin.address, balance: String(coins), symbol: "CØIN", decimals: 18 },
    ],
  );
  assert.deepEqual(answered(await rest.GET("/v1/accounts/{address}/holdings", { params: { path } })).items, [
    { asset: items.address, kind: "erc1155", balance: null, symbol: null, decimals: null },
    {
      asset: art.address,
      kind: "erc721",
      balance: String(chain.lines("erc721").length),
      symbol: "ART",
      decimals: null,
    },
    { asset: coin.address, kind: "token", balance: String(coins), symbol: "CØIN", decimals: 18 },
  ]);
  const supply = String(await chain.node.readContract({ ...coin, functionName: "totalSupply" }));
  assert.deepEqual(answered(await rest.GET("/v1/tokens/{address}", { params: { path: { address: coin.address } } })), {
    address: coin.address,
    name: "Coin",
    symbol: "CØIN",
    decimals: 18,
    supply,
  });
}

async function checkLogs(): Promise<void> {
  const hashes = (logs: { transactionHash?: string }[] = []) => logs.map((log) => log.transactionHash);
  const search = { ...art, eventName: "Transfer", fromBlock: 0n };
  const expected = await chain.node.getContractEvents(search);
  assert.equal(expected.length, chain.lines("erc721").length);

  assert.deepEqual(await viem.getContractEvents(search), expected);
  assert.deepEqual(
    hashes(await new Contract(art.address, art.abi as InterfaceAbi, ethers).queryFilter("Transfer")),
    hashes(expected),
  );
  const event = "Transfer(address indexed,address indexed,uint256 indexed)";
  const options = ["--json", "--rpc-url", `${gateway}/rpc`, "--from-block", "0", "--address", art.address];
  assert.deepEqual(
    hashes(JSON.parse(execFileSync(cast, ["logs", ...options, event], { encoding: "utf8" })) as []),
    hashes(expected),
  );
  const listed = await etherscan.log.getLogs(art.address, 0, "latest", expected[0]?.topics[0]);
  assert.deepEqual(hashes(listed.result), hashes(expected));
}

async function checkEtherscanLists(): Promise<void> {
  const { account } = etherscan;
  const sent = chain.blocks.map((block) => block.hash);
  assert.deepEqual(
    (await account.txlist(OWNER)).result?.map((t) => t.hash),
    sent,
  );
  assert.deepEqual(
    (await account.txlist(OWNER, 0, 99999999, 2, 3, "desc")).result?.map((t) => t.hash),
    sent.slice(-6, -3).reverse(),
  );
  assert.deepEqual(await account.txlist(FRIEND), { status: "0", message: "No transactions found", result: [] });
  assert.deepEqual(
    (await account.txlistinternal(undefined, OWNER)).result?.map((t) =>
      line(t.hash, "coin", null, t.from, t.to, t.value),
    ),
    chain.lines("coin"),
  );
  assert.deepEqual(
    (await account.tokentx(OWNER)).result?.map((t) => line(t.hash, "token", t.contractAddress, t.from, t.to, t.value)),
    chain.lines("token"),
  );
  const [row] = (await account.tokentx(OWNER, coin.address)).result ?? [];
  assert.deepEqual([row?.tokenName, row?.tokenSymbol, row?.tokenDecimal], ["Coin", "CØIN", "18"]);
  assert.equal(
    (await account.tokenbalance(FRIEND, "", coin.address)).result,
    String(await chain.node.readContract({ ...coin, functionName: "balanceOf", args: [FRIEND] })),
  );
  assert.deepEqual(
    (await account.tokennfttx(FRIEND)).result?.map((t) =>
      line(t.hash, "erc721", t.contractAddress, t.from, t.to, 1, t.tokenID),
    ),
    chain.lines("erc721"),
  );
  assert.deepEqual(
    (await account.token1155tx(undefined, items.address)).result?.map((t) =>
      line(t.hash, "erc1155", t.contractAddress, t.from, t.to, t.tokenValue, t.tokenID),
    ),
    chain.lines("erc1155"),
  );
}

async function checkEtherscanLookUps(): Promise<void> {
  const tip = await chain.node.getBlock();
  const [last = "0x"] = tip.transactions;
  const balance = await chain.node.getBalance({ address: OWNER });
  const receipt = await chain.node.getTransactionReceipt({ hash: last });
  const [row] = (await etherscan.account.txlist(OWNER, Number(tip.number))).result ?? [];
  assert.deepEqual([row?.gasUsed, row?.gasPrice], [receipt.gasUsed, receipt.effectiveGasPrice].map(String));
  assert.equal((await etherscan.account.txlistinternal(last)).result?.length, 1);
  assert.deepEqual((await etherscan.account.balance([OWNER, FRIEND])).result, [
    { account: OWNER, balance: String(balance) },
    { account: FRIEND, balance: "0" },
  ]);
  assert.equal((await etherscan.block.getblocknobytime(Number(tip.timestamp) - 1)).result, String(tip.number - 1n));
  assert.equal((await etherscan.transaction.getstatus(last)).result?.isError, "0");
  assert.equal((await etherscan.transaction.gettxreceiptstatus(last)).result?.status, "1");
  await assert.rejects(etherscanOf(10).account.balance(OWNER), /another chain/);
  await assert.rejects(etherscanOf(10).proxy.eth_blockNumber(), /another chain/);

  const provider = new EtherscanProvider(CHAIN_ID, "any");
  assert.equal(await provider.getBalance(OWNER), balance);
  assert.equal((await provider.getBlock("latest"))?.hash, tip.hash);
  assert.equal((await provider.getTransactionReceipt(last))?.blockHash, tip.hash);
  assert.equal(await provider.getTransactionCount(OWNER), chain.blocks.length);
  assert.equal(await new Contract(weth.address, weth.abi as InterfaceAbi, provider).getFunction("symbol")(), "WETH");
  assert.equal(await provider.estimateGas({ from: OWNER, to: FRIEND, value: 1 }), 21_000n);
}

for (let round = 1; round <= 3; round++) {
  for (const amount of [100 * round, 100 * round + 50]) {
    if (amount % 100 !== 0) await chain.rollBack(2 * round);
    await chain.use(tokens, amount);
    await awaitTip();
    for (const check of [checkRest, checkLogs, checkEtherscanLists, checkEtherscanLookUps]) await unlessRefused(check);
  }
}
console.log(`every client listed ${String(chain.lines().length)} transfers`);
process.exit(0);
