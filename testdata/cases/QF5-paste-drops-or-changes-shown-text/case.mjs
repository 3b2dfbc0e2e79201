import { control, finish, serve } from "../CN-lib/rig.mjs";
import { desk } from "../QF-lib/desk.mjs";

const server = await serve();
await server.put("novel", "Start:");
const ann = await desk(server, "ann");
const other = await ann.context.newPage();
await other.setContent(control ? "<p>One.<p>Shown. 5 × 3 µm<p>End." : `<p>One.</p><div style="visibility:hidden"><p style="visibility:visible">Shown.</p></div>
  <p>5 <span style="font-family:Symbol,serif">×</span> 3 <span style="font-family:Symbol,serif">µ</span>m</p><p>End.</p>`);
if (process.env.SHOT) await other.screenshot({ path: process.env.SHOT, clip: { x: 0, y: 0, width: 300, height: 160 } });
for (const key of ["Control+a", "Control+c"]) await other.keyboard.press(key);
await ann.page.bringToFront(), await ann.after("Start:"), await ann.keys("Control+v"), await ann.saved();
const got = (await server.text("novel")).replace(/\s+/g, " ");
await ann.context.close();
finish(got.includes("Shown. 5 × 3 µm"), got, "Start:One. Shown. 5 × 3 µm End.");
