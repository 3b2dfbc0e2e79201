import { afterTrustDisk, control, finish, open, operatorPage, within } from "../QC-lib/rig.mjs";

const c = await afterTrustDisk(!control);
const saving = await within(open(c, "ben", "novel").then((ben) => ben.append(" Ben.").then(() => ben.doc.saved())), 15_000);
const status = await c.stet("status");
const { health } = await operatorPage(c);
finish((health === "Healthy") === (status.code === 0), { saving, status: status.code, said: status.err.trim(), page: health }, "the page agrees with stet status");
