// Usage: node target/upstream.js ANVIL_URL GATEWAY_RPC_URL
// viem and ethers each pay, use a token and reprice a payment, through a gateway with --upstream. Only mining and
// placing the token's code go to anvil itself.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Contract, HDNodeWallet, JsonRpcProvider, type TransactionResponse, isError } from "ethers";
import {
  type Address,
  createTestClient,
  createWalletClient,
  erc20Abi,
  http,
  numberToHex,
  parseGwei,
  publicActions,
} from "viem";
import { mnemonicToAccount } from "viem/accounts";
import { foundry } from "viem/chains";

const POLL_MS = 50;
const MNEMONIC = "test test test test test test test test test test test junk";
const TOKEN: Address = "0x000000000000000000000000000000000000c0de";
/** A call with one argument is balanceOf. Any other is a transfer, out of nothing. */
const TOKEN_CODE = "0x36602414601457600435546024350160043555005b6004355460005260206000f3";
const DEARER = { maxFeePerGas: parseGwei("50"), maxPriorityFeePerGas: parseGwei("20") };

const [anvilUrl, gatewayUrl] = process.argv.slice(2);
assert(anvilUrl !== undefined && gatewayUrl !== undefined, "expected the URLs of anvil and of the gateway");
const anvil = createTestClient({ mode: "anvil", chain: foundry, transport: http(anvilUrl) });

const payee = (number: number): Address => numberToHex(0x200000 + number, { size: 20 });

/** Mines until the wallet has what it waits for. */
async function mined<T>(waiting: Promise<T>): Promise<T> {
  const done = waiting.then(() => true);
  do await anvil.mine({ blocks: 1 });
  while (!(await Promise.race([done, sleep(500, false)])));
  return waiting;
}

async function withViem(url: string): Promise<void> {
  let lastPending = "";
  const client = createWalletClient({
    account: mnemonicToAccount(MNEMONIC, { addressIndex: 1 }),
    chain: foundry,
    transport: http(url, {
      async onFetchResponse(response) {
        const text = await response.clone().text();
        if (text.includes('"blockHash":null')) lastPending = text;
      },
    }),
    pollingInterval: POLL_MS,
    cacheTime: 0,
  }).extend(publicActions);

  const paid = await client.sendTransaction({ to: payee(1), value: 5n });
  assert.equal((await mined(client.waitForTransactionReceipt({ hash: paid }))).status, "success");
  assert.equal(await client.getBalance({ address: payee(1) }), 5n);

  const token = { address: TOKEN, abi: erc20Abi } as const;
  const sent = await client.writeContract({ ...token, functionName: "transfer", args: [payee(1), 7n] });
  await mined(client.waitForTransactionReceipt({ hash: sent }));
  assert.equal(await client.readContract({ ...token, functionName: "balanceOf", args: [payee(1)] }), 7n);

  const nonce = await client.getTransactionCount({ address: client.account.address, blockTag: "pending" });
  const cheap = await client.sendTransaction({ to: payee(2), value: 9n, nonce });
  let reason = "";
  const waiting = client.waitForTransactionReceipt({ hash: cheap, onReplaced: (news) => (reason = news.reason) });
  // As with any node, viem can notice a replacement only once it has seen the original.
  while (!lastPending.includes(cheap)) await sleep(POLL_MS);
  const dear = await client.sendTransaction({ to: payee(2), value: 9n, nonce, ...DEARER });
  assert.equal((await mined(waiting)).transactionHash, dear);
  assert.equal(reason, "repriced");
}

async function withEthers(url: string): Promise<void> {
  const provider = new JsonRpcProvider(url, undefined, { cacheTimeout: -1, pollingInterval: POLL_MS });
  provider.pollingInterval = POLL_MS;
  const wallet = HDNodeWallet.fromPhrase(MNEMONIC, undefined, "m/44'/60'/0'/0/2").connect(provider);

  const paid = await wallet.sendTransaction({ to: payee(3), value: 5n });
  assert.equal((await mined(paid.wait()))?.status, 1);
  assert.equal(await provider.getBalance(payee(3)), 5n);

  const token = new Contract(TOKEN, erc20Abi, wallet);
  const sent = (await token.getFunction("transfer")(payee(3), 7n)) as TransactionResponse;
  await mined(sent.wait());
  assert.equal(await token.getFunction("balanceOf")(payee(3)), 7n);

  const cheap = await wallet.sendTransaction({ to: payee(4), value: 9n });
  const dear = await wallet.sendTransaction({ to: payee(4), value: 9n, nonce: cheap.nonce, ...DEARER });
  const news = await mined(cheap.wait().catch((error: unknown) => error));
  assert(isError(news, "TRANSACTION_REPLACED"), "ethers did not notice the replacement");
  assert.equal(news.reason, "repriced");
  assert.equal(news.hash, dear.hash);
}

await anvil.setCode({ address: TOKEN, bytecode: TOKEN_CODE });
await withViem(gatewayUrl);
await withEthers(gatewayUrl);
console.log("both wallets paid, read a token and noticed a repriced payment");
process.exit(0);
