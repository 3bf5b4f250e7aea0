package tipfleet.serving.link;

/** What a replica tells its gateways of its processor. */
enum HostLoad {
    /** It has time to spare. A lag is then the network's or the gateway's, and fewer calls would not shorten it. */
    EASY(0),
    BUSY(1),
    /** It is busy, and late with a block. */
    BEHIND(2);

    final int code;

    HostLoad(int code) {
        this.code = code;
    }

    static HostLoad of(int code) {
        return code == EASY.code ? EASY : code == BEHIND.code ? BEHIND : BUSY;
    }
}
