package tipfleet.serving.websocket;

import tipfleet.runtime.net.FairBudget;

/**
 * What all of one port's WebSockets may make it keep. Some kinds leave a little to every socket or subscription, which no other can
 * take. With 20,000 sockets, that is at most 40 MiB of each.
 *
 * @param unsent answers and notifications that their clients have not taken
 * @param smallUnsent the same, for a socket that has just one of up to 64 KiB
 * @param unfinished messages that have not arrived whole
 * @param messages those that have no answer yet
 * @param filters the requests of subscriptions, which each turn sends again
 * @param subscriptions their number
 */
record SocketMemory(
        FairBudget unsent,
        FairBudget smallUnsent,
        FairBudget unfinished,
        FairBudget messages,
        FairBudget filters,
        FairBudget subscriptions) {
    static final int FREE_MESSAGE_BYTES = 2 << 10;
    static final int FREE_FILTER_BYTES = 512;

    SocketMemory() {
        this(
                new FairBudget(96 << 20),
                new FairBudget(128 << 20),
                new FairBudget(128 << 20),
                new FairBudget(32 << 20),
                new FairBudget(32 << 20),
                new FairBudget(64_000));
    }
}
