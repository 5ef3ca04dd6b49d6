# A window stayed open past the skipped hour

Found by a model's independent test of the operator's requests. `00:00-01:30 Europe/London` copied at 02:10 on the night when the clocks go forward, and `01:30-02:30` never opened. A time in the gap was moved on by an hour.

Such a time now stands for the moment of the skip. When the clocks go back, `01:30-02:30` had also been open at the second 01:10. It now opens at the second 01:30, which costs half an hour a year.

Tests: `window_stays_open_past_the_skipped_hour` and `it_is_open_only_in_its_hours_on_the_nights_when_the_clocks_change`.
