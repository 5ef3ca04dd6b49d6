# A reading's pauses earned it no life

Found by a model's independent test of the core, which measured a member's own record of its passes. Beside clients, a member counted a quarter of the time that its reading took. At the brief's size the first passes would then lapse before the last, and the removal would never end.

A pass's time left out the pacer's sleeps. It [now includes them](../readings-after-a-wait.md#the-life-of-a-pass), so a slow reading may be older at its proof, as the manual always said. Test: `reading_pauses_earn_no_life`. Nobody has run a reading of over 30 minutes.
