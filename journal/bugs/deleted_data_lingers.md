# deleted_data_lingers: a deleted database's pages stayed on nodes' disks

**Status:** fixed for nodes' disks. **Kind:** leak. **Found by** a review of the limits that the manual admitted.

**How it showed.** Bytes of a deleted database's rows could be found in a node's cache file, also after a restart.

**Cause.** The cache holds a layer as the bucket does. Format 4 encrypts that under a secret which the deletion destroys, so the manual overstated the leak. But layers from before format 4 are plain.

**Fix.** Those are encrypted on their way to the disk, under a key that only the process's memory has. Erasing was rejected, since a deletion cannot reach every node that once read the database. The cache file of an earlier build is emptied at the start.

**Test.** `no_page_is_readable_on_a_nodes_disk`.

**Cost.** Each node's cache is cold once, after the upgrade. Plain layers are fetched again after every restart.

**Left.** What stays in the bucket is another matter: layers that a fork shares, history within its retention, and old versions in a versioned bucket.

None of that has been fixed. A layer has one key for all its pages, so hiding the old ones from a fork's keys takes a copy or a new format. Old versions of objects can be removed only by the bucket's own rule. A lost record had the only list of its forks, so its layers cannot be proved unneeded without reading every database's record: `the_layers_of_such_a_parent_go_with_its_last_fork` is expected to fail.

**A fork that copies** has asked for a pin before it knows that it must copy. That pin keeps a deleted source's layers until its note is due, at 120 s. The copy has no loan and none of the source's keys: `a_fork_that_copies_keeps_nothing_of_its_deleted_source`. See also deleted_fork_keeps_loan.
