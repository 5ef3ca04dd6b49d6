# A gateway whose token had ended ran on if the name was issued again

**Found by** a model's independent test of local gateways.

**How it showed.** A job renewed an expired token under its name. The gateway logged "wrong token" and never exited, so its service never restarted it with the new file.

**Cause.** A new token replaced its name's record, so the old one was a stranger's. A gateway doesn't exit on that answer, since a lost store gives it too.

**Fix.** A record keeps the ids of the last 16 gateways' tokens that it replaced, and those are told that they were revoked. Sending the name with each call would have told strangers which names exist, and wouldn't have helped gateways of 0.6.0.

**Cost.** Up to 16 numbers in a token's record.

**Tests.** `it_exits_once_its_tokens_name_is_given_to_another`, and `outage/reissued_token_keeps_an_ended_gateway_running`.
