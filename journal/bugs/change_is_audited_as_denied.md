# A change whose token ended meanwhile was reported as denied

**Found by** reading the code. It wasn't provoked on real processes.

**Cause.** Every audited call was judged again after its work, so that no secret goes to a token that has just ended. For `ca --rotate`, `recover` and `clients --kill` the work had taken effect by then, yet the caller and the audit were told `denied`.

**Fix.** Those three are judged as they begin, and report their outcome. Every other answer is withheld from a token that has ended, audited or not.

**Test.** `a_right_that_ends_between_a_requests_head_and_its_body_is_not_used` covers the judgement at the start. No test ends a token within the work itself.
