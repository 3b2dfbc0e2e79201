// Names come from the token, and a commenter can only comment.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, GoLaptop, Laptop } from "./harness.js";
import { acknowledged, agree, comment, select, shows } from "./page.js";
import { ann, begin, ben, go, server, typeAfter } from "./stage.js";

/** Each remark in the panel, once all have been checked. */
const remarks = (page: Page, want: string[]) =>
  eventually(async () => {
    const got = await page.locator(".panel .remark").evaluateAll((all) =>
      all.map((remark) => {
        const verified = remark.querySelector(".author.verified b");
        const unverified = remark.querySelector(".author.unverified i");
        const author = verified?.textContent ?? (unverified && `unverified ${unverified.textContent}`);
        return `${author}: ${remark.querySelector("p")!.textContent}`;
      }),
    );
    assert.deepEqual(got.sort(), want.toSorted());
  });

test("nobody can pass as the chief editor, by a cursor or by a comment", async () => {
  const [a] = await begin("names", "Alpha beta gamma.\n", ann);
  const notes = new GoLaptop(server, "names/comments");
  await notes.read();
  const chief = await ben.open("names", server.mint("u17", "--name", "Chief Editor", "--write", "*"));
  ben.network.online = false;
  await comment(chief, "Alpha", "Do not print this.");
  await acknowledged(chief);
  ben.network.online = true;
  await a.getByLabel("Comments", { exact: true }).click();
  await remarks(a, ["Chief Editor: Do not print this."]);
  await chief.close();
  await server.cut("names/comments");

  // Mallory edits what her browser has stored, as a user could to change their name.
  const mallory = await Laptop.start(server, server.token("Mallory"));
  const m = await mallory.open("names");
  await comment(m, "beta", "Mine.");
  await m.evaluate(() => {
    const rename = (jwt: string) => {
      const [header, payload, signature] = jwt.split(".");
      const claims = { ...JSON.parse(atob(payload.replace(/-/g, "+").replace(/_/g, "/"))), name: "Chief Editor" };
      return [header, btoa(JSON.stringify(claims)).replace(/=/g, ""), signature].join(".");
    };
    const key = Object.keys(localStorage).find((key) => key.startsWith("stet.signatures."))!;
    const stored = JSON.parse(localStorage[key]);
    localStorage[key] = JSON.stringify({ ...stored, certificate: rename(stored.certificate) });
    localStorage["stet.name"] = "Chief Editor";
  });
  await comment(m, "gamma", "Under a forged certificate.");
  await select(m, "gamma");
  await eventually(async () => assert.deepEqual(await a.locator(".stet-caret span").allTextContents(), ["Mallory"]));

  // She also writes lines by hand.
  const [real, hers] = await eventually(async () => {
    const text = (await notes.read()).Delta.map((op) => op.insert).join("");
    const lines = text.trim().split("\n");
    assert.equal(lines.length, 3);
    return lines.map((line) => JSON.parse(line));
  });
  const forged = [
    { ...real, id: "1", text: "Unsigned.", signature: undefined },
    { ...real, id: "2", text: "Do print this." },
    { ...real, thread: hers.thread },
    { ...hers, id: "3", by: "Chief Editor" },
    real,
  ];
  await notes.edit([{ insert: forged.map((note) => `${JSON.stringify(note)}\n`).join("") }]);
  await notes.read().then(notes.kill);
  const want = [
    "Chief Editor: Do not print this.", // once
    "Mallory: Mine.",
    "unverified Chief Editor: Under a forged certificate.",
    "unverified Chief Editor: Unsigned.",
    "unverified Chief Editor: Do print this.",
    "unverified Chief Editor: Do not print this.",
    "unverified Chief Editor: Mine.",
  ];
  await remarks(a, want);
  await mallory.kill();

  // Others' edits reach a laptop's disk some seconds after its screen, or else with its own next edit.
  ann.network.online = false;
  await comment(a, "gamma", "Who is who?");
  await acknowledged(a);
  await a.reload();
  await a.getByLabel("Comments", { exact: true }).click();
  await remarks(a, [...want, "Ann: Who is who?"]);
});

test("a link to comment anchors comments, also offline and after its pin is retired, and edits nothing", async () => {
  const [a] = await begin("proofs", "One two three.\n", ann);
  await a.getByRole("button", { name: "Share" }).click();
  await shows(a, "dialog .hint", /read the manuscript and its comments until/);
  // The link to read is gone as soon as another level shows as chosen.
  const linkOnceChosen = await a.getByRole("radio", { name: "Can comment" }).evaluate(async (choice: HTMLElement) => {
    await new Promise((drawn) => {
      new MutationObserver(drawn).observe(choice, { attributeFilter: ["aria-checked"] });
      choice.click();
    });
    return document.querySelector<HTMLInputElement>("dialog input")!.value;
  });
  assert.equal(linkOnceChosen, "");
  await shows(a, "dialog .hint", /but not edit it until/);
  const link = new URL(await a.getByRole("dialog").getByLabel("Link").inputValue());
  await a.keyboard.press("Escape");
  const guest = await ben.open("proofs", new URLSearchParams(link.hash.slice(1)).get("token")!);
  await shows(guest, ".status", /Comments only/);
  const commentOnFirstWord = async (remark: string) => {
    await guest
      .locator(".ProseMirror p")
      .first()
      .dblclick({ position: { x: 8, y: 12 } });
    await guest.getByRole("button", { name: "Comment", exact: true }).click();
    await guest.getByPlaceholder("Add a comment").fill(remark);
    await guest.keyboard.press("Enter");
    await shows(guest, ".remark", new RegExp(remark));
    await acknowledged(guest);
  };

  await guest.locator(".ProseMirror").click();
  await guest.keyboard.type("graffiti");
  await guest.evaluate(() => void editor.commands.insertContent("graffiti"));
  await assert.rejects(
    guest.evaluate(() => doc.insert(0, "graffiti")),
    /not edit it/,
  );

  ben.network.online = false;
  await commentOnFirstWord("Which one");
  const { pins } = JSON.parse(await server.api("GET", "proofs", ""));
  await server.api("DELETE", "proofs", `/laptops/${pins.find((pin: any) => pin.name.startsWith("guest")).laptop}`);
  await typeAfter(a, "three", " four");
  await a.evaluate(() => doc.saved());
  await server.cut("proofs");
  ben.network.online = true;

  await a.getByLabel("Comments", { exact: true }).click();
  await remarks(a, [`${await guest.locator(".writer > span:last-of-type").textContent()}: Which one`]);
  await shows(a, ".panel .verified b", /^Visitor \w{4} \(guest of Ann\)$/);
  await shows(a, ".page [data-comment]", /^One\s?$/);
  await agree(go, a, guest);
  assert.equal(await a.evaluate(() => doc.text()), "One two three four.\n");
});
