# damaged_term_keeps_packs: deleted rows stay in the packs of a dead term that is damaged

**Status:** open. **Kind:** deleted data that stays.

**How it showed.** In the simulator a database was deleted, its node crashed, and the term's record was damaged. The deleted rows were still in a pack after the time by which they should have gone.

**Cause.** A dead term's packs are kept while its record, a segment or a pack's index is damaged, since a repair needs them. Nothing rewrites them without the deleted database.

**Fix.** None has been built. The packs stay until the damaged object is put back.

**Test.** `deleted_data_leaves_the_packs_of_a_term_whose_record_is_damaged`, in the simulator's `deletion.rs`, is expected to fail.
