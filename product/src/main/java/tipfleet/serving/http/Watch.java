package tipfleet.serving.http;

import org.jspecify.annotations.Nullable;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.query.AccountSet;

/** What a front keeps for one stream that watches accounts. Its event loop owns it. */
final class Watch {
    /** With whom it shares its turns. */
    enum Lane {
        /** Until it has reached the tip, since its histories are its own. */
        ALONE,
        LIGHT,
        /** It had a large share of the last block. The others need not wait for that to be read. */
        HEAVY
    }

    /** @param position what a replica is told */
    record Place(Lane lane, String position) {}

    /** A turn that the stream's connection waits for. */
    record Request(Call call, Recipient recipient) {}

    final AccountSet accounts;

    /** Has the connection ask for a turn. It does so at once, unless its client is slow to read. */
    final Runnable wake;

    /** Where it stands while it is in no crowd. */
    Place place;

    /** The last of the news that its client has been sent. */
    Crowd.News heard = new Crowd.News("");

    /** What it still has to send of the news of crowds that it has left. */
    String owed = "";

    /** Whether its last turn ended inside an event. */
    boolean midEvent;

    @Nullable
    Crowd crowd;

    Watch(AccountSet accounts, String position, Runnable wake) {
        this.accounts = accounts;
        this.wake = wake;
        place = new Place(Lane.ALONE, position);
    }

    /** One in a crowd is woken only if the tip concerns it. */
    void tipChanged() {
        if (crowd == null) {
            wake.run();
        } else {
            crowd.makeDue();
        }
    }

    /** Returns all the news that its client has not been sent, and counts it as sent. */
    String takeNews() {
        StringBuilder all = new StringBuilder(owed);
        owed = "";
        while (heard.next != null) {
            heard = heard.next;
            all.append(heard.text);
        }
        return all.toString();
    }

    void close() {
        if (crowd != null) {
            crowd.remove(this);
        }
    }
}
