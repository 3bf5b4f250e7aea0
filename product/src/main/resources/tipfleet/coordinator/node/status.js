// Polls /v1/fleet and draws it. Whatever the fleet says is set as text, never as markup.
const POLL_MILLIS = 1000;
const MOST_ROWS = 50;
const STATES = ["serving", "catching_up", "benched", "gone"];

const byId = (id) => document.getElementById(id);
const words = (name) => name.replaceAll("_", " ");
const number = (value) => value.toLocaleString("en");
const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
const byName = new Intl.Collator("en", { numeric: true }).compare;
let fleet = null;

function element(tag, text, className) {
  const made = document.createElement(tag);
  made.textContent = text;
  if (className) made.className = className;
  return made;
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

function drawFigures() {
  const { tip, replicas, holdingBack, waitingFor } = fleet;
  byId("alarms").replaceChildren(...fleet.alarms.map((alarm) => element("li", alarm.message)));
  byId("tip").textContent = tip ? number(tip.height) : "none yet";
  byId("tip-detail").textContent = tip
    ? `${tip.hash.slice(0, 12)}…, epoch ${number(tip.epoch)}, ${(tip.ageMillis / 1000).toFixed(1)} s old`
    : "";
  const serving = tip ? replicas.filter((replica) => replica.state === "serving").length : 0;
  byId("serving").textContent = `${number(serving)} of ${number(replicas.length)}`;
  byId("serving-detail").textContent = replicas.length ? `${((100 * serving) / replicas.length).toFixed(1)}% of the replicas` : "";
  byId("waiting").textContent = fleet.leader !== fleet.source ? "unknown" : waitingFor ? `awaits ${words(waitingFor)}` : "none pending";
  const more = holdingBack.length > 3 ? ` and ${holdingBack.length - 3} more` : "";
  byId("holding-back").textContent = holdingBack.length ? `Held back by ${holdingBack.slice(0, 3).join(", ")}${more}` : "";
  byId("zone-list").hidden = !fleet.zones?.length;
  byId("zones").replaceChildren(...(fleet.zones ?? []).map((zone) =>
    element("li", `${zone.name}: ${zone.serving} of ${zone.replicas} serving, ${zone.busyPercent}% busy`)));
  byId("coordinators").replaceChildren(
    ...fleet.coordinators.map((node) => element("li", `${node.id}: ${node.role} ${node.version ?? ""}`, node.role)),
    ...fleet.feeds.map((feed) => element("li", `${feed.id}: feed ${feed.report?.version ?? ""}`)));
}

function drawStorage() {
  const { storage } = fleet;
  if (!storage) {
    for (const id of ["copies", "archive"]) [byId(id).textContent, byId(`${id}-detail`).textContent] = ["unknown", ""];
    return;
  }
  byId("copies").textContent = `${number(storage.tipAtReplicas)} of the tip`;
  byId("copies-detail").textContent = `The head is at ${count(storage.headAtReplicas, "replica")} and ${count(storage.headAtFeeds, "feed")}`;
  byId("archive").textContent = `${count(storage.unarchivedBlocks, "block")} behind`;
  byId("archive-detail").textContent =
    `Records are ${(storage.unrecordedMillis / 1000).toFixed(1)} s behind; ${count(storage.archiveReads, "read")} by replicas`;
}

function drawGateways() {
  const gateways = fleet.gateways ?? [];
  const sum = (values) => values.reduce((total, value) => total + value, 0);
  const rate = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
  const refused = ({ traffic }) => sum(Object.values(traffic.refusalsPerSecond));
  // A client that is over its quota says nothing about the fleet's health.
  const failing = (gateway) => refused(gateway) > (gateway.traffic.refusalsPerSecond.over_quota ?? 0) || !gateway.replicasReady;
  byId("requests").textContent = gateways.length ? `${rate(sum(gateways.map(({ traffic }) => traffic.requestsPerSecond)))} a second` : "unknown";
  byId("requests-detail").textContent = gateways.length
    ? `${rate(sum(gateways.map(refused)))} a second are refused; ${count(gateways.length, "gateway")}`
    : "No gateway reports";
  byId("gateway-list").hidden = !gateways.length;
  byId("gateways-listed").textContent = "In the last 10 s" + (gateways.length > MOST_ROWS ? `; the first ${MOST_ROWS} are shown` : "");
  const listed = gateways.toSorted((a, b) => failing(b) - failing(a) || byName(a.address, b.address)).slice(0, MOST_ROWS);
  byId("gateways").replaceChildren(...listed.map((gateway) => {
    const { requestsPerSecond, p99Millis, meanWaitMillis, refusalsPerSecond } = gateway.traffic;
    const row = element("tr", "");
    row.append(element("td", gateway.address, failing(gateway) ? "refusing" : "serving"), ...[
      gateway.zone ?? "", gateway.version, `${gateway.replicasReady} of ${gateway.replicas}`, number(gateway.connections),
      rate(requestsPerSecond), p99Millis === null ? "" : `≤ ${number(p99Millis)} ms`,
      ...["tip", "replica", "archive", "upstream"].map((part) => meanWaitMillis[part].toFixed(1)),
      Object.entries(refusalsPerSecond).map(([code, each]) => `${rate(each)} ${code}`).join(", "),
    ].map((text) => element("td", text)));
    return row;
  }));
}

// The head's branch takes the top lane. Each other branch takes the first lane that is free at its heights.
function assignLanes(blocks) {
  const byHash = new Map(blocks.map((block) => [block.hash, block]));
  const lanes = new Map();
  const taken = new Set();
  for (const leaf of blocks.toReversed()) {
    const branch = [];
    for (let block = leaf; block && !lanes.has(block.hash); block = byHash.get(block.parent)) branch.push(block);
    const heights = branch.flatMap((block) => [block.height - 1, block.height]);
    let lane = 0;
    while (heights.some((height) => taken.has(`${lane}:${height}`))) lane++;
    heights.forEach((height) => taken.add(`${lane}:${height}`));
    branch.forEach((block) => lanes.set(block.hash, lane));
  }
  return lanes;
}

function drawTree() {
  const { blocks, tip } = fleet;
  const lanes = assignLanes(blocks);
  const lowest = Math.min(...blocks.map((block) => block.height));
  const digits = Math.max(0, ...blocks.map((block) => String(block.height).length));
  const width = Math.max(40, 7 * digits + 10);
  const left = (height) => 4 + (height - lowest) * (width + 14);
  const top = (hash) => 18 + lanes.get(hash) * 44;
  const drawn = blocks.map((block) => {
    const [x, y] = [left(block.height), top(block.hash)];
    const isTip = block.hash === tip?.hash;
    const kind = block.onTipChain ? "served" : block.onHeadChain ? "ahead" : "abandoned";
    const group = shape("g", { class: isTip ? `${kind} tip` : kind },
      shape("title", {}, `${block.hash}, ${(block.sizeBytes / 1e6).toFixed(1)} MB`),
      shape("rect", { x, y, width, height: 24, rx: 4 }),
      shape("text", { x: x + width / 2, y: y + 16 }, String(block.height)));
    if (lanes.has(block.parent)) group.prepend(shape("path", { d: `M${x - 14} ${top(block.parent) + 12}h7V${y + 12}h7` }));
    if (isTip) group.append(shape("text", { x: x + width / 2, y: y - 6, class: "label" }, "tip"));
    return group;
  });
  const frame = byId("tree-frame");
  const following = frame.scrollLeft + frame.clientWidth >= frame.scrollWidth - 4;
  byId("tree").setAttribute("width", Math.max(0, ...blocks.map((block) => left(block.height) + width + 4)));
  byId("tree").setAttribute("height", Math.max(0, ...blocks.map((block) => top(block.hash) + 28)));
  byId("tree").replaceChildren(...drawn);
  if (following) frame.scrollLeft = frame.scrollWidth;
}

function drawReplicas() {
  const replicas = fleet.replicas.toSorted((a, b) => byName(a.id, b.id));
  const holding = new Set(fleet.holdingBack);
  byId("states").replaceChildren(...STATES.map((state) =>
    element("span", `${number(replicas.filter((replica) => replica.state === state).length)} ${words(state)}`, state)));

  // Cells are reused, so that a tooltip outlives the next poll.
  const grid = byId("grid");
  grid.classList.toggle("few", replicas.length <= MOST_ROWS);
  while (grid.children.length > replicas.length) grid.lastChild.remove();
  grid.append(...replicas.slice(grid.children.length).map(() => element("span", "")));
  replicas.forEach((replica, index) => {
    const cell = grid.children[index];
    cell.className = holding.has(replica.id) ? `${replica.state} holding` : replica.state;
    cell.title = `${replica.id}: ${words(replica.state)}`;
    cell.dataset.id = replica.id;
  });

  const note = (replica) =>
    [holding.has(replica.id) && "holds the tip back", replica.drained && "drained", replica.trouble].filter(Boolean).join("; ");
  const disk = ({ report }) =>
    report?.diskBudgetBytes ? `${(report.diskBytes / 1e9).toFixed(2)} of ${(report.diskBudgetBytes / 1e9).toFixed(2)} GB` : "";
  const search = byId("search").value.trim();
  const onlyUnusual = !search && replicas.length > MOST_ROWS;
  const listed = replicas.filter((replica) => (onlyUnusual ? replica.state !== "serving" || note(replica) : replica.id.includes(search)));
  byId("listed").textContent = `${number(listed.length)} ${onlyUnusual ? "not simply serving" : "listed"}`
    + (listed.length > MOST_ROWS ? `; the first ${MOST_ROWS} are shown` : "");
  byId("rows").replaceChildren(...listed.slice(0, MOST_ROWS).map((replica) => {
    const row = element("tr", "");
    row.append(element("td", replica.id), element("td", words(replica.state), replica.state), element("td", replica.zone ?? ""),
      element("td", replica.height === null ? "" : number(replica.height)), element("td", disk(replica)),
      element("td", replica.report?.version ?? ""), element("td", replica.url ?? ""), element("td", note(replica)));
    return row;
  }));
}

function askForToken(why) {
  sessionStorage.removeItem("token");
  byId("connection").textContent = why;
  byId("fleet").hidden = true;
  byId("sign-in").hidden = false;
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  if (!token) return;
  if (!/^[\x20-\x7e]+$/.test(token)) return askForToken("That is not this cluster's token.");
  try {
    const response = await fetch("v1/fleet", { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(3000) });
    if (response.status === 401) return askForToken("That is not this cluster's token.");
    if (!response.ok) throw new Error(`HTTP ${response.status}`);
    fleet = await response.json();
  } catch (error) {
    byId("fleet").classList.add("stale");
    byId("connection").textContent = `This node does not answer (${error.message}). What is shown is out of date.`;
    return;
  }
  byId("sign-in").hidden = true;
  byId("fleet").hidden = false;
  byId("fleet").classList.remove("stale");
  byId("connection").textContent = `As ${fleet.source} saw it at ${new Date().toLocaleTimeString()}`;
  drawFigures();
  drawStorage();
  drawGateways();
  drawTree();
  drawReplicas();
}

// A token in the fragment never reaches the server's URL, and is taken out of the address bar at once.
function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) sessionStorage.setItem("token", token);
  history.replaceState(null, "", location.pathname);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("token").value = "";
  refresh();
});
byId("search").addEventListener("input", drawReplicas);
byId("grid").addEventListener("click", (event) => {
  byId("search").value = event.target.dataset.id ?? "";
  drawReplicas();
});
addEventListener("hashchange", takeTokenFromAddress);

async function poll() {
  await refresh();
  setTimeout(poll, POLL_MILLIS);
}

takeTokenFromAddress();
if (!sessionStorage.getItem("token")) askForToken("");
poll();
