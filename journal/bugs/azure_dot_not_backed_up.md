# azure_dot_not_backed_up: on Azure, listings and backups passed over a name that ends in a dot

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester, on `f8073616`.

**How it showed.** `acme-inc.` took writes. `GET /db` left it out, and `verify` and `backup` exited 0 without it.

**Cause.** Its record is listed without the dot, in a shard where that name does not belong, so it was taken for a stray.

**Fix.** On `az://`, every listing gets its dots back (`storage/store/listing/dots.rs`). A key that may have been trimmed is read, and the record says whose it is. A page that goes on from a name also looks for the few keys that trimming has moved before it. If a directory with a final dot is empty, its trimmed twin is listed, so garbage is found too.

**Test.** The script of this name. With `--earlier`, `f8073616` creates the databases. No real Azure account was tried.

**Cost.** On Azure, a command reads the head of one record in twenty as it lists them, and a node up to four in each page.

**Limits.** An earlier release may have created a name that is [now refused](azure_dot_deletes_another.md). Among over about 5,000 databases, a node's listing may show that one without its dots. Commands that read the bucket do not, unless it ends in over three dots, and then `backup` and `verify` fail.
