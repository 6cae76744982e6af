# body_charge: a body was charged for the braces in its values, and not for its arrays

**Status:** fixed. **Kind:** refusal, memory. **Found by** the review of `b536d18`.

**How it showed.** From reading: 8 MB of JSON in one value is refused on an idle node of 1 GiB, and a body of arrays takes several times its charge.

**Cause.** The estimate counted each `{`, also inside strings, and no `[`, though a struct can be read from either.

**Fix.** It counts both, outside strings.

**Test.** `a_body_is_charged_for_its_objects_and_arrays_and_not_for_the_json_in_its_values`.

**Cost.** The scan stops at each escape, so it is slower for text that has many.

**Attacked.** By reading, for strings that never end and escapes at the end of a body. Nothing was found. Its test fails with the fix undone.
