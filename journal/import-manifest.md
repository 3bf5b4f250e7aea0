# Giving an import an owner and an identity

**Problem.** In 0.7.0 an import's notes were named by paths and shares, and its runs by their blocks alone. Testers showed eight ways in which another attempt, import or fleet passed for it, and three of them lost history.
The archive may have no conditional writes, and any process may pause between a check and its write.

## The design

| Question | Chosen | What lost |
| --- | --- | --- |
| Who owns the archive? | The newest manifest of each share. Each process writes its own key, so nothing needs a condition | One key, written if absent: some S3 servers ignore the condition |
| Is the owner dead? | It rewrites its manifest every 0.75 s. A newcomer watches for 6 s, and is refused if it sees two changes | Dates in the manifest trust clocks. A `--force` for every repeat would soon be typed by habit |
| What if it was only paused? | It is harmless until it has decided, and cannot decide once it is replaced | A check before each write leaves the write that was already under way, and one late deletion loses a run |
| How are its deletions harmless? | The digest of all its blocks goes into every run's name | Deleting only at the end keeps each level of merges, several times the size of the indexes |
| And its pages of the log, whose names are fixed? | They are written after the decision | Writing them with each wave, as before |
| Which machines belong together? | Those whose manifests have changed since this process began, with the same number of shares | An id on the command line breaks 0.7.0's commands, and a reused id brings the bug back |
| Which notes are its own? | Those that its manifest reaches by digests | Adding the share to the names leaves two attempts of one share |

The decision is one round of Paxos on one disk. An import writes its decision, and then lists the manifests. A newcomer writes its manifest, and later lists the decisions. Listings show every finished write, so one sees the other.
A founding and a first import exclude each other in the same way.

## A weak test

The first seeded test froze, killed and woke imports at random. With the runs' own names and the decision both taken out, its eight seeds still passed: few processes ever woke at a call that could do harm.
A second one now freezes an import at each such call, and lets another run before it wakes.

## What it costs

An import that dies after its decision can be repeated, but not replaced, until an operator deletes the decision. For a first import that stretch is the writing of the pages, and below a fleet it is one catalog.
No design without conditional writes can tell such a process from one that is about to publish.
