# js_large_integer_sent_as_real: TypeScript sent a whole number of 2⁵³ or more as a `REAL`

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, by reading.

**How it showed.** The README promised an `INTEGER`. A time in nanoseconds was stored as a float, and in a `TEXT` column as `1.8e+18`.

**Cause.** The client asked whether the number was a safe integer, and not whether it was whole.

**Fix.** A whole number that fits in 64 bits is an `INTEGER`, with its exact digits. A larger one can only be a `REAL`.

**Test.** "a whole number is an INTEGER if 64 bits hold it" in `client.test.ts`.

**Cost.** From a column with no type, such a number now comes back as a `bigint`.
