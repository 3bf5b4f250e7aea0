# A feed's bad disk hides some forks, and revives the warning of another (open)

Found by a model that tried to break [the warning of an unfollowed fork](unfollowed-fork-is-silent.md). No fix has been tried.

| How it shows | Cause |
| --- | --- |
| A return or a deep fork is posted to a feed whose disk fails or hangs. After 45 s the dead tip is served with no warning. | `Intake.offersFork` leaves out spent blocks, and those that cannot be attached. A branch that fails while it is staged offers nothing either. |
| A fork's post hangs, and the publisher reports that the ledger is back on the head. `Ledger-Lost` comes 30 s later. | Each heartbeat offers the stuck fork again. |
