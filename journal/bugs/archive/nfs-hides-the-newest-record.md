# Nothing checked that an NFS mount shows the newest record

Found by reading. The manual asked for `lookupcache=none,actimeo=0`, but a node took any mount. By default NFS caches a listing for up to a minute, so a founder could miss the record of a served tip.

**Fix.** `NfsCheck` finds the archive's mount in `/proc/self/mounts` as the archive is opened, and refuses NFS without those options. The kernel's `nfs_show_mount_options` prints `actimeo=0` as four options, so the check looks for those.

It follows links first, for at most a second, since a node must start beside a hung mount.

**What is left.** A mount that comes after the start is checked only at the next one. Other shared file systems are not checked, and nor are the places of `backup`.

**Test.** `NfsCheckTest`, with made-up tables of mounts. No real NFS server was used, so the stale listing itself was not seen.
