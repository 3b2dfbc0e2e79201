import { prose } from "../LP-lib/books.mjs";
import { open } from "../LP-lib/rig.mjs";

const LP19 = {
  book: prose,
  want: "It blew hard. The end.",
  test: (got) => /It blew hard/.test(got),
  async steps({ name, ann, ben, control }) {
    await ben.offline();
    await ben.select("rained");
    await ben.type("blew");
    await ann.select("It rained hard. ");
    await ann.cut();
    await (control ? Promise.resolve(ann) : open("ann", name)).then(async (tab) => (await tab.before("The end."), await tab.paste(), tab.saved()));
  },
};
export default { LP19 };
