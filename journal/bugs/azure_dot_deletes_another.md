# azure_dot_deletes_another: on Azure, deleting `acme-1.` destroyed `acme-1`

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester, on `f8073616`.

**How it showed.** Through a proxy that drops the dots at the end of a key, as Azure does, the unused name answered `DAMAGED`. Deleting it replaced the other's record.

**Cause.** The two names are in one shard, and so had one record. A record with another name in it counted as damage, which a deletion may replace.

**Fix.** A sound record of a name that shares the key is no damage: every request for the other name gets 400, and neither a repair nor a backup replaces it. On `az://`, no database is created under a name that would take the key of a name with no final dot, which is one in 64, or that ends in over three dots.

**Test.** The script of this name.

**Cost.** Those new names are refused on Azure. Databases that have them already still open.

**What was rejected.** Escaping the dot would move the records of existing databases, and in a rolling upgrade two releases would then swap different records of one database. Refusing every final dot would break programs that work.
