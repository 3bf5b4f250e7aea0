package tipfleet.serving.query;

/** How much work a read asks for, as far as its request shows. Any class may turn out to need old history, or to meet huge transactions. */
public enum CostClass {
    /** Only the tip's header, which is in memory. */
    TIP(1),
    /** One block's header, one transaction or one account. */
    POINT(1),
    /** A bounded number of those. */
    PAGE(4),
    /** Whole blocks, or work that is not known before it runs, as a batch's is. */
    SCAN(16);

    /** What such a read costs its client, beside its bytes. */
    public final int units;

    CostClass(int units) {
        this.units = units;
    }
}
