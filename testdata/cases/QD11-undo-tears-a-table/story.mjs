const book="Before.\n\n| a1 | a2 | a3 |\n| - | - | - |\n| b1 | b2 | b3 |\n| c1 | c2 | c3 |\n| d1 | d2 | d3 |\n\nAfter.\n";
const grid=s=>[...s.matchAll(/\[([^\]]*)\]/g)].map(m=>m[1].split("|"));
export const sound=s=>{const g=grid(s),R={},C={},r={},c={},seen=new Set();if(!/^Before\. \/ (\[[^\]]*\])+ \/ After\.$/.test(s))return false;
 for(const[y,row]of g.entries())for(const[x,v]of row.entries()){if(!v)continue;if(!/^[a-z]\d$/.test(v)||seen.has(v))return false;seen.add(v);
 if((R[v[0]]??=y)!=y||(C[v[1]]??=x)!=x||(r[y]??=v[0])!=v[0]||(c[x]??=v[1])!=v[1])return false}return true};
const column = async (p) => (await p.after("b2"), p.press("Move column left"));
const row = async (p) => (await p.after("d3"), p.press("Move row up"));
const drop = async (p) => (await p.after("d3"), p.press("Delete row"));
const story = (hers, his, offline) => ({
  book,
  want: "one letter in each row, one digit in each column",
  test: sound,
  async steps({ ann, ben, sync, note, control }) {
    if (offline) await ann.offline();
    await hers(ann);
    if (!offline) await sync();
    await his(ben);
    await ben.saved();
    await note("merged");
    await ann.after("After.");
    if (!control) await ann.undo();
  },
});
export default {
  rowOnline: story(row, column, false),
  columnOnline: story(column, row, false),
  rowOffline: story(row, column, true),
  columnOffline: story(column, row, true),
  deletedRow: story(drop, column, false),
};
