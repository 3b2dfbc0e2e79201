import crypto from "node:crypto";
import { launch, line } from "../QB-lib/driver.mjs";
import { Cluster, start, sleep, until, token, say, http, address, host, fs, at, admin, book } from "../CN-lib/rig.mjs";
const w=address(), events=[]; let down=false; const tries={};
http.createServer(async(q,r)=>{const e=JSON.parse(Buffer.concat(await q.toArray().catch(()=>[Buffer.from("0")])));if(e)(tries[e.data.manuscript]??=[]).push(Math.round(performance.now()/1000));if(down||!e)return r.writeHead(500).end();events.push({...e.data,at:Date.now()});r.end()}).listen(+w.split(":")[1],host);
fs.writeFileSync(at("hs"),`whsec_${crypto.randomBytes(32).toString("base64")}`);
const c=new Cluster("--archive","none","--webhook",`http://${w}/`,"--webhook-every","2s","--hook-secret-file",at("hs"));
const S=await Promise.all([c.server(),c.server()]); await S[0].put("novel","F: \n\nW: \n\nend");
const L=[await line(S[0]),await line(S[1])], B=[await launch("firefox",{"network.websocket.delay-failed-reconnects":false}),await launch("webkit")];
const place=(b,m)=>b.eval(m=>{const e=document.querySelector(".ProseMirror").editor;let r;e.state.doc.forEach((n,p)=>{if(n.textContent.includes(m))r=p+n.nodeSize-1});e.view.focus();e.commands.setTextSelection(r)},m);
for(const i of [0,1]){await B[i].goto(`${L[i].url}/#token=${token("u"+i,"--write","*")}&doc=novel`);await B[i].shows("W:");await place(B[i],"FW"[i]+":")}
const d=await (await S[0].laptop(token("bob","--write","*"))).open("novel"); let on=true; const typed=[[],[]], bob=[], thr=[], faults=[]; const R=n=>Math.floor(Math.random()*n); let reloads=0,cuts=0,last;
const jobs=[0,1].map(async i=>{const b=B[i];for(let n=0;on;n++){const t=` ${"fw"[i]}${n}`;await b.type(t+"q");await b.press("Backspace");typed[i].push(t);last=Date.now();await sleep(150);
 if(R(50)==0){await sleep(900);await until(async()=>!/Saving/.test(await b.status()));await b.eval(()=>{location.reload()});await sleep(1500);await b.shows("W:");await sleep(300);await place(b,"FW"[i]+":");reloads++}}});
jobs.push((async()=>{for(let n=0;on;n++){await d.insert(d.text().indexOf("FW"[R(2)]+":"),`b${n} `,R(2)?{bold:true}:undefined);bob.push(`b${n}`);await sleep(300)}})());
jobs.push((async()=>{for(let n=0;on;n++){const r=await S[R(2)].call(admin,"PUT",`${book("h"+n)}/content?format=markdown&force=true`,"T"+n,{"if-match":"*"});if(r.status==200)thr.push(n);if(n%5==0&&(await S[0].stet("cut","novel")).code==0)cuts++;await sleep(300)}})());
for(const end=Date.now()+150000;Date.now()<end;await sleep(3000)){const k=R(6),i=R(3),j=R(2);faults.push(k);const t=()=>sleep(1000+R(4000));
 if(k==0){await c.nodes[i].kill();await t();c.node(i)} if(k==1){c.nodes[i].signal("SIGSTOP");await t();c.nodes[i].signal("SIGCONT")}
 if(k==2){await S[j].process.kill();await t();S[j].process=start(["server",...c.stores,"--listen",S[j].listen])} if(k==3){S[j].process.signal("SIGSTOP");await t();S[j].process.signal("SIGCONT")}
 if(k==4){L[j].cut();await t();await L[j].mend()} if(k==5)down=!down}
on=down=false;await Promise.all(jobs);await d.saved();for(const b of B)await until(async()=>await b.status()=="Saved");await sleep(3000);
const t=await S[1].text("novel"), ws=t.split(/\s+/), n=x=>x.replace(/\u2060\s*(bob|u\d)\n?/g,"").replace(/\s+/g,"");
say("faults",faults.length,"reloads",reloads,"cuts",cuts,"words",typed[0].length,typed[1].length,bob.length,"imports",thr.length);
for(const i of [0,1]){const got=t.split("\n")[i].split(":")[1];say(i,got===typed[i].join("")||got,n(await B[i].eval(()=>document.querySelector(".ProseMirror").editor.state.doc.textContent))==n(t))}
say("bob wrong",bob.filter(x=>ws.filter(y=>y==x).length!=1),d.text().trim()==t);
const miss=()=>[...thr.filter(x=>!events.some(e=>e.manuscript=="h"+x)),...(events.some(e=>e.manuscript=="novel"&&e.at>last)?[]:["novel"])];await until(()=>!miss().length,30000);const late=miss();await until(()=>!miss().length,290000);say("late",late.map(x=>[x,tries["h"+x]]));say("no webhook",miss());for(const x of thr)if(await S[0].text("h"+x)!="T"+x)say("lost",x);process.exit(0)
