package tipfleet.protocol.poll;

import tipfleet.protocol.StartNumbers;

/** What a coordinator node that has caught up tells a front: the last tip whose start it has applied. */
public record PollAnswer(TipId tip, StartNumbers numbers) {}
