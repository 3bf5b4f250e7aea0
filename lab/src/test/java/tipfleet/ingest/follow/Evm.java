package tipfleet.ingest.follow;

import tipfleet.protocol.ledger.Address;

/** Pieces of contract code, in hex, that can be put one after another. */
public final class Evm {
    /** CREATE a second contract with the call's value. */
    public static final String CREATE_CHILD = "60008034f050";

    /** The start of a contract that does nothing when it is paid. */
    public static final String RETURN_IF_PAID = "3415600657005b";

    public static final String LOG_A_MEBIBYTE = "621000005fa0";

    /** SSTORE the contract's balance in slot 0. */
    public static final String STORE_BALANCE = "475f55";

    public static final String REVERT = "600080fd";

    /** SELFDESTRUCT in its own favour. */
    public static final String DESTROY_SELF = "30ff";

    private static final String PUSH_TRANSFER_EVENT =
            "7fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

    private Evm() {}

    /** CALL with the call's value, and carry on if that fails. */
    public static String pay(Address payee) {
        return "600080808034" + push(payee) + "5af150";
    }

    /** CALL with the contract's whole balance. */
    public static String payAll(Address payee) {
        return "600080808047" + push(payee) + "5af150";
    }

    /** CALL with no value. */
    public static String call(Address contract) {
        return "600080808080" + push(contract) + "5af150";
    }

    /** CALL with one wei. */
    public static String payOneWei(Address payee) {
        return "60008080806001" + push(payee) + "5af150";
    }

    /** CREATE a contract with the call's value, whose constructor is that code, of up to 32 bytes. */
    public static String createChild(String code) {
        int bytes = code.length() / 2;
        return "%02x%s60005260%02x60%02x34f050".formatted(0x5f + bytes, code, bytes, 32 - bytes);
    }

    /** The start of a contract: a loop of STATICCALLs, each with the same 128 KiB of memory as its input. */
    public static String callWithLargeInput(int times) {
        return "61%04x5b5f5f620200005f61beef5afa50600190038060035750".formatted(times);
    }

    static String returnBalance(Address account) {
        return push(account) + "3160005260206000f3";
    }

    public static String selfDestruct(Address heir) {
        return push(heir) + "ff";
    }

    /** LOG1 and LOG2 with the address as a topic. */
    static String log(Address topic) {
        return push(topic) + "8060206000a1600160006000a2";
    }

    /** ERC-20's event, from the caller. */
    public static String logTransfer(Address payee, int amount) {
        return "63%08x600052".formatted(amount) + push(payee) + "33" + PUSH_TRANSFER_EVENT + "60206000a3";
    }

    /** A whole contract: a loop that logs transfers to 50 accounts, of amounts that depend on the block's time. */
    static String logTransfers(int count) {
        String amountToMemory = "804201600052";
        String pushPayee = "6032810661100001";
        String countDownAndRepeat = "6001900380600357";
        return "61%04x5b".formatted(count) + amountToMemory + pushPayee + "33" + PUSH_TRANSFER_EVENT + "60206000a3"
                + countDownAndRepeat;
    }

    /** ERC-721's event of the same name. */
    public static String logNftTransfer(Address payee) {
        return "6007" + push(payee) + "33" + PUSH_TRANSFER_EVENT + "60006000a4";
    }

    private static String push(Address address) {
        return "73" + address.toString().substring(2);
    }
}
