package tipfleet.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies of the file pages that are read most, so that reading them takes no system call. Any thread may use it, and none ever waits.
 * Unlike a mapping, a copy cannot fault, whatever happens to its disk or file. Readers check its bytes as they would the file's.
 *
 * <p>Each file that is opened gets the next stretch of one endless range of addresses, and a page's slot is its number modulo the number
 * of slots. So the newest blocks never displace each other, and a replaced file shares nothing with the old one.
 *
 * <p>A slot's version is odd while it is written. A reader drops its copy if the version has changed meanwhile.
 */
final class HotPages {
    static final int PAGE_BYTES = 4096;

    /** A slot's record has its version, the page that it holds, and the page that last missed it. */
    private static final int RECORD_BYTES = 4 * Long.BYTES;

    private static final int HELD_AT = Long.BYTES;
    private static final int MISSED_AT = 2 * Long.BYTES;
    private static final VarHandle WORD = JAVA_LONG.varHandle();

    /** Page 0 stands for none. */
    private static final AtomicLong NEXT_PAGE = new AtomicLong(1);

    private final MemorySegment pages;
    private final MemorySegment records;
    private final long slotMask;

    /** @param slots a power of two */
    HotPages(long slots) {
        pages = NativeMemory.resident(slots * PAGE_BYTES);
        records = NativeMemory.resident(slots * RECORD_BYTES);
        slotMask = slots - 1;
    }

    /** The address of a newly opened file's first byte. */
    static long addressFor(long fileBytes) {
        return NEXT_PAGE.getAndAdd(Math.ceilDiv(fileBytes, PAGE_BYTES)) * PAGE_BYTES;
    }

    /** Fills the array. If it returns false, the array holds nothing of use. */
    boolean read(long address, byte[] into) {
        for (int done = 0, count; done < into.length; done += count) {
            long page = (address + done) / PAGE_BYTES;
            int offset = (int) ((address + done) % PAGE_BYTES);
            count = Math.min(into.length - done, PAGE_BYTES - offset);
            long record = recordOf(page);
            long version = (long) WORD.getAcquire(records, record);
            if (isBeingWritten(version) || (long) WORD.getOpaque(records, record + HELD_AT) != page) {
                return false;
            }
            MemorySegment.copy(pages, JAVA_BYTE, bytesOf(page) + offset, into, done, count);
            VarHandle.acquireFence();
            if ((long) WORD.getOpaque(records, record) != version) {
                return false;
            }
        }
        return true;
    }

    /** Notes a miss, and says whether the slot's last one was of the same page. A page that is read once should displace nothing. */
    boolean missedAgain(long address) {
        long page = address / PAGE_BYTES;
        long missed = recordOf(page) + MISSED_AT;
        if ((long) WORD.getOpaque(records, missed) == page) {
            return true;
        }
        WORD.setOpaque(records, missed, page);
        return false;
    }

    /** Keeps the bytes of whole pages, of which the last may end with its file. It skips a slot that another thread is writing. */
    void keep(long address, MemorySegment bytes) {
        for (long done = 0; done < bytes.byteSize(); done += PAGE_BYTES) {
            long page = (address + done) / PAGE_BYTES;
            long record = recordOf(page);
            long version = (long) WORD.getAcquire(records, record);
            if (!isBeingWritten(version)
                    && (long) WORD.getOpaque(records, record + HELD_AT) != page
                    && WORD.compareAndSet(records, record, version, version + 1)) {
                MemorySegment.copy(bytes, done, pages, bytesOf(page), Math.min(PAGE_BYTES, bytes.byteSize() - done));
                WORD.setOpaque(records, record + HELD_AT, page);
                WORD.setRelease(records, record, version + 2);
            }
        }
    }

    private static boolean isBeingWritten(long version) {
        return (version & 1) != 0;
    }

    private long recordOf(long page) {
        return (page & slotMask) * RECORD_BYTES;
    }

    private long bytesOf(long page) {
        return (page & slotMask) * PAGE_BYTES;
    }
}
