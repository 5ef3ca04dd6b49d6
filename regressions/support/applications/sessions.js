// An Express server with connect-redis, and its visitors. Usage: URL. It runs until its standard input closes, and prints its rounds.
const assert = require("node:assert");
const { setTimeout: sleep } = require("node:timers/promises");
const { RedisStore } = require("connect-redis");
const express = require("express");
const session = require("express-session");
const { createClient } = require("redis");

let stopping = false;
process.stdin.on("end", () => (stopping = true)).resume();

(async () => {
  const store = new RedisStore({ client: await createClient({ url: process.argv[2] }).connect() });
  const app = express().use(session({ store, secret: "test", resave: false, saveUninitialized: false }));
  app.get("/", (request, response) => {
    if (request.query.life) {
      request.session.cookie.maxAge = Number(request.query.life);
      request.session.views = (request.session.views ?? 0) + 1;
    }
    response.json(request.session.views ?? 0);
  });
  const server = app.listen(0, "127.0.0.1");
  await new Promise((resolve) => server.on("listening", resolve));
  const visit = async (visitor, query = "") => {
    const response = await fetch(`http://127.0.0.1:${server.address().port}/?${query}`, { headers: visitor });
    visitor.cookie ??= response.headers.get("set-cookie").split(";")[0];
    return response.json();
  };

  const [regular, passing] = [{}, []];
  while (!stopping) {
    passing.push({});
    assert.equal(await visit(passing.at(-1), "life=1000"), 1);
    assert.equal(await visit(regular, "life=600000"), passing.length);
    assert.equal(await visit(regular), passing.length);
    await sleep(10);
  }
  await sleep(2000);
  assert.equal((await store.all()).length, 1);
  await store.clear();
  assert.equal(await visit(regular), 0);
  console.log(passing.length);
  process.exit(0);
})();
