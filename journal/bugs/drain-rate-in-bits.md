# A drain rate in bits was taken as bytes

**Found by** a model's independent test of specs.

**How it showed.** `drainRate: 100Mb/s` was accepted as 100 MB a second, eight times what it says.

**Cause.** Units ignore case, so that `50 gib` works.

**Fix.** A rate that ends as links' speeds are written, such as `Mb/s` or `Gb/s`, is refused. `100mb/s` stays bytes.

**Test.** A row of the specs that must be refused, in `crates/api/tests`.
