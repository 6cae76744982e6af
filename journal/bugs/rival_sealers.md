# rival_sealers: on a narrow bucket every node stepped in to rescue a seal, which then never ended

**Status:** fixed. **Kind:** hang. **Found by** an attack on the fix of [seal_pack_vanishes](seal_pack_vanishes.md).

**How it showed.** In the simulator, six nodes shared 1 MB/s, and one died with over 4 MB in its tail. The seal took 200 s, and at 0.6 MB/s it had not ended after 300.
Before the fix of [seal_pack_vanishes](seal_pack_vanishes.md) those took 30 and 55 s.

**Cause.** That fix believes an upload for the time that it should need, or 4 s. Segments are too small to measure a link, so a pack was believed for 4 s however narrow
that was. Each rescuer read the tail, began two uploads of its own, and fell silent in turn.

**Fix.** An upload is also believed for twice as long as the seal has been moving, since it sends what it has just read. The two seals now take 30 and 52 s.

**Test.** `a_sealer_on_a_very_narrow_bucket_is_not_crowded_out_by_rescuers`. It fails without the fix.

**Cost.** A sealer whose reads took over 2 s, and whose route then swallows its pack, is relieved later: after twice the time of the reads, and not after 4 s.

**Attacked.** By reading only. Overlapping seals, or a second pack, lengthen the time that an upload is believed, but only up to its limit on the narrowest link. A sealer that finds itself unwell stops asking to be left alone.
