# older_build_overwrites: a node of an older build misread newer records, and wrote over them

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** A node of `9353c57` joined a newer fleet, and a tenth of its databases could never be read again.

**Cause.** Fields were added to records and the version stayed 1. Bodies have no field names, so an old reader can find sense in a new record. Nothing failed when a layout changed.

**Fix.** The version is 2, so an older build stops at `fleet`. A test now holds the bytes of a specimen of every stored structure.

**Test.** `crates/format/tests/layouts.rs` fails when a layout changes, and says to raise the version. The script was run only in its short form, without the old binary.

**Cost.** Format: see [format_version](format_version.md).

**Attacked.** The test of layouts was seen to fail with a field left out of two records.
