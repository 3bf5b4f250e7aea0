import {
  type Address,
  type Hash,
  type Hex,
  createTestClient,
  http,
  keccak256,
  numberToHex,
  pad,
  parseAbiItem,
  parseEther,
  parseGwei,
  publicActions,
  toEventSelector,
} from "viem";
import { mnemonicToAccount } from "viem/accounts";
import { foundry } from "viem/chains";

export const FORWARDER: Address = "0x00000000000000000000000000000000000f0000";
export const PAID = parseAbiItem("event Paid(address indexed to, uint256 amount)");

/** Sends the call's value on to the address in its data, and logs Paid. No receipt shows that transfer. */
const FORWARDER_CODE: Hex = `0x6000808080346000355af150346000526000357f${toEventSelector(PAID).slice(2)}60206000a200`;

/** The first of the accounts that anvil funds. */
const PAYER = mnemonicToAccount("test test test test test test test test test test test junk");

/** Each payment has a recipient of its own, whose balance is therefore zero or the amount. */
export interface Payment {
  hash: Hash;
  to: Address;
  amount: bigint;
  signed: Hex;
}

export interface MinedBlock {
  hash: Hash;
  payments: Payment[];
  /** No earlier block was this high. Event watchers never look at a height twice, so they are owed only these. */
  newHeight: boolean;
}

/** Drives anvil, and remembers what is true: every block that it mined, and which of them it abandoned. */
export class Chain {
  readonly blocks: MinedBlock[] = [];
  readonly abandoned = new Map<string, MinedBlock>();
  readonly waiting: Payment[] = [];
  readonly #anvil;
  #nonce = 0;
  #highest = 0;
  #time = BigInt(Math.ceil(Date.now() / 1000)) + 3600n;

  constructor(url: string) {
    this.#anvil = createTestClient({ mode: "anvil", chain: foundry, transport: http(url) }).extend(publicActions);
  }

  async deploy(): Promise<void> {
    await this.#anvil.setCode({ address: FORWARDER, bytecode: FORWARDER_CODE });
  }

  /** Signs a payment, which waits for a block. */
  async pay(): Promise<Payment> {
    const nonce = this.#nonce++;
    const to = numberToHex(0x100000 + nonce, { size: 20 });
    const amount = parseEther("0.01") + BigInt(nonce);
    const signed = await PAYER.signTransaction({
      chainId: foundry.id,
      to: FORWARDER,
      data: pad(to),
      value: amount,
      nonce,
      gas: 100_000n,
      maxFeePerGas: parseGwei("10"),
      maxPriorityFeePerGas: parseGwei("1"),
    });
    const payment = { hash: keccak256(signed), to, amount, signed };
    this.waiting.push(payment);
    return payment;
  }

  async mine(maxPayments: number): Promise<void> {
    const payments = this.waiting.splice(0, maxPayments);
    for (const payment of payments) {
      await this.#anvil.sendRawTransaction({ serializedTransaction: payment.signed });
    }
    // A time of its own gives each block a hash of its own, so an abandoned block is never mined again.
    await this.#anvil.setNextBlockTimestamp({ timestamp: this.#time++ });
    await this.#anvil.mine({ blocks: 1 });
    const { hash, transactions } = await this.#anvil.getBlock();
    if (transactions.length !== payments.length) {
      throw new Error(`anvil left a payment out of block ${hash}`);
    }
    this.blocks.push({ hash, payments, newHeight: this.blocks.length === this.#highest });
    this.#highest = Math.max(this.#highest, this.blocks.length);
  }

  /** Abandons the newest blocks. Their payments wait again, and so return at other heights. */
  async rollBack(depth: number): Promise<void> {
    const dropped = this.blocks.splice(-depth);
    for (const block of dropped) {
      this.abandoned.set(block.hash, block);
    }
    this.waiting.unshift(...dropped.flatMap((block) => block.payments));
    await this.#anvil.request({ method: "anvil_rollback", params: [depth] } as never);
  }
}
