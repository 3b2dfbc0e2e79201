import { Cluster, control, finish, operatorPage, until } from "../QC-lib/rig.mjs";

const c = await new Cluster("c").up("--archive", "none");
if (!control) {
  await c.nodes[0].stop();
  c.node(0, "--archive", "none", "--zone", "a");
}
const settled = await until(async () => {
  const { store, partitions } = JSON.parse((await c.call("GET", "cluster")).body);
  return store.nodes.every((n) => !n.error && n.leads === 2) && partitions.every((p) => p.owner);
}, 90_000);
await c.put("novel", "Saved words.");
if (!settled || (await c.text("novel")) !== "Saved words.") throw new Error("the cluster does not serve");
const page = await operatorPage(c);
if (/No owner|not ready|No answer/.test(page.health)) throw new Error(page.health);
const namesZones = /zone/i.test(page.health + page.all);
finish(!/cannot be read/.test(page.health) && (control || namesZones), { page: page.health, namesZones }, "no false outage, and the zones' problem");
