# dead_heralds_delay_news: four dead heralds in a row held news up for two seconds

**Status:** fixed. **Kind:** a slow failover. **Found by** the simulator, once other fixes had moved its draws.

**How it showed.** `news_passes_heralds_that_have_just_lost_power` began to fail. It had one seed. Of 16, three took 1.9 s, where it allows 1.3.

**Cause.** A sender tried an arc's heralds in turn, and doubled its wait each time. With a third of the fleet dark, some arc often begins with four dead nodes.

**Fix.** Once two heralds are silent together, the other three are asked at once. Five dead heralds in a row still cost 1.9 s, which by arithmetic is about one loss of a third in thirty.

**Test.** That scenario, now with 16 seeds.

**Cost.** A fleet whose answers take over 375 ms asks five heralds of an arc, where it asked three.
